# X3611. A lazy unmount succeeds with unsafe changes

- **Found by:** a review of what [Z7](Z7-an-unmount-succeeds-with-unsafe-changes.md) left.
- **Shows:** A lazy unmount, or the end of a container, does not wait for changes that were written behind. They are lost if the mount is then killed.
- **Cause:** `MNT_DETACH` ignores a busy mount, and sends no request.
- **Open.** [Runs](../402-what-sync-and-a-lazy-unmount-wait-for.md) show that it returns 0 whatever the mount does, even as `fuseblk`.
- **Test:** `TestX3611...`, which is expected to fail.
