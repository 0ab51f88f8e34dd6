# X3191. A deadlock across two mounts never ends

- **Found by:** review of the fix of Z10.
- **Class:** hang.
- **Showed:** two programs on different mounts took two `fcntl` locks in opposite orders. Both still waited after 60 s.
- **Cause:** a waiter only asks again, so no server knows who waits for whom. Each mount searches its own waits alone.
- **Fix:** open. The primary would have to keep the waits, and search them.
- **Test:** `TestX3191...`
