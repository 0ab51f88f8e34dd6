# KL72. A local user can watch a directory that they may search but not list

- **Found by** a review of the manual's limits.
- **Cause.** A watch on the working directory, like a last `.` in a path, sends the mount no request ([157](../157-what-fuse-withholds.md)).
- **Fix.** Only the kernel's own checks can refuse it: see [353](../353-the-kernel-checks-permissions.md).
- **Why it stands on a centre's mount.** The kernel knows only the machine's groups, and would refuse users what their groups on the grid allow.
- **Test.** It is open as X3622: `TestX3622...` is expected to fail.
