# X4061. A mount loses both its notes and its mark

- **Found by:** the fix of [X3959](X3959-a-job-outlives-a-mount-that-lost-its-notes.md), as what that leaves.
- **Shows:** as X3959, if the mount point is also removed and made again. By reading, it is so too if the mount point is on FUSE, or takes no extended attributes.
- **Cause:** nothing local is left to say that the last mount had a lock.
- **Open.** The grid knows the dead session's locks, but only until they expire, and not which machine's directory they were taken under. Make `/run/twinfs-locks` a volume.
- **Tried:** the mark on the mount point's parent. This test then passes, and fails again if the parent is made again too. See [441](../441-five-attempts-at-the-mount.md).
- **Test:** `TestX4061...` in `test/posix`, which is expected to fail.
