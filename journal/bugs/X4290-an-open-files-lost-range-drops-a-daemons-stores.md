# X4290. An open file's lost range drops a daemon's stores

- **Found by:** the fix of [X4161](X4161-a-lost-range-drops-a-daemons-stores.md), as what that left.
- **Shows:** as X4161, with a lock that was taken by `F_OFD_SETLK`.
- **Cause:** the same. The kernel names nobody when it writes a page back, and the file's opener has gone.
- **Tried:** sparing the file unless the lock's taker has it open. This test then passes. But a process that shares the lock's descriptor with the taker stores through the lost lock, and `TestX4290AnOpenFiles...` fails.
- **Open.**
- **Test:** `TestX4290AlsoIf...` in `test/posix`, which is expected to fail.
