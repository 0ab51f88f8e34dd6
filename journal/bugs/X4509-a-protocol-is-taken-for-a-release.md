# X4509. FUSE's protocol is taken for a release of Linux

- **Found by:** reading the source of an enterprise 4.18 kernel, which has protocol 7.33. It was never seen to happen.
- **Would show:** the mount takes 7.33 for Linux 5.11, and reads `/proc/PID/syscall`. On older kernels that needs a lock which `exec` holds during its look-ups, so running a program from the mount would deadlock.
- **Cause:** three facts about the kernel's locks were inferred from the protocol's number. The others are of 5.14 and 6.16.
- **Fix:** each needs the release from `uname` as well.
- **For users:** on such a kernel every program is now untraced, even if the vendor has taken over the newer lock.
- **Test:** `TestX4509...` in `access/mount`, of the decision only. No such kernel was run.
