# X3061. A mount's restart refuses a program that had given up its lock

- **Found by:** independent testing of the mounts.
- **Class:** other promise.
- **Promise:** changes are refused only after a lock is lost. The same command mounts it again.
- **Showed:** a program locked and unlocked a file, and kept it open. After the mount was stopped and started, its child's `mkdir` gave `EIO`. It succeeds in 0.3.0.
- **Cause:** the note of abe2a0ba is removed when the file is closed, and not when it is unlocked.
- **Fix:** an unlock removes the note, at the moment at which a live mount stops guarding the job. The next lock makes another.
- **Test:** `TestX3061...`
- **Cost:** a local file is made and removed for each exclusive lock of a whole file, and not once for each open.
