# X4321. The stores of another user's hidden job pass a lost lock

- **Found by:** independent testing of the fix to [X4311](X4311-a-subshells-lock-misses-another-users-stores.md). It also shows on 69e94d9c.
- **Promise:** after a lock is lost its job's changes fail, and a program whose descriptors the mount may not see counts as part of every such job.
- **Showed:** the mount lacked `CAP_SYS_PTRACE`. Root's script took a lock, started a job as a user in the background, and ended. After the lock was lost, the job's `mkdir` got `EIO`.
  But its stores overwrote the next holder's work, and `msync` succeeded. With that capability they did not.
- **Cause,** as read: for another user's file, `mayCoverStores` in `internal/access/mount/lockfiles.go` tells `covers` that the opener is never hidden.
- **Fix:** a hidden opener that still runs counts, as it does for other changes. So on such a mount a lost lock refuses every other user's stores too. The script now says "right".
- **Test:** `TestX4321...` in `access/mount`.
