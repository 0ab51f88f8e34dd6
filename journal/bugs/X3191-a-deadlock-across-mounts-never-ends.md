# X3191. A deadlock across two mounts never ends

- **Found by:** review of the fix of Z10.
- **Class:** hang.
- **Showed:** two programs on different mounts took two `fcntl` locks in opposite orders. Both still waited after 60 s.
- **Cause:** a waiter only asks again, so no server knows who waits for whom. Each mount searches its own waits alone.
- **Fix:** each second, a mount tells the primary whose lock a process waits for. The primary fails one wait of a cycle, once later reports prove that all lasted at one moment. The mount's own search is gone.
- **Test:** `TestX3191...`
- **Cost:** `EDEADLK` takes about 3 s, not 1 s, and needs a primary of this release.
