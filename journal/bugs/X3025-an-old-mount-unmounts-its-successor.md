# X3025. Stopping a mount that was unmounted lazily unmounts the new one in its place

- **Found by:** independent testing of the mounts.
- **Class:** other promise.
- **Promise:** PR1: restarting a node may cost time, but never a right answer.
- **Showed:** a shell kept a mount busy, so it was replaced by `twinfs unmount --lazy` and `twinfs mount`. SIGTERM to the old process then took the new mount away. A job that may write the mount point saved to the local disk, with no error.
- **Cause:** `mount.Run` calls `Detach(dir)` when it is stopped, whatever is mounted there by then.
- **Fix:** open. Detach only if the topmost mount on the directory has this mount's device.
- **Test:** `test/finds/X3025-an-old-mount-unmounts-its-successor.py`.
