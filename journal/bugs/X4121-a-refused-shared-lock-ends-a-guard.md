# X4121. A refused shared lock ends a guard

- **Found by:** independent testing of the fix of X3706.
- **Showed:** a job had one byte exclusively, and was refused a shared lock on a range around it. Once its lock was lost, it overwrote the next holder's files.
- **Cause:** the mount took the byte for weakened before it had the answer.
- **Fix:** a shared `fcntl` lock ends a guard only once it has been given.
- **Test:** `TestX4121...`
