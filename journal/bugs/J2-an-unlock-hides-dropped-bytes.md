# J2: an unlock returned 0, though what was written under it had been dropped

- **Found by:** independent testing of mounts.
- **Showed:** a child's `close` in a cut dropped a record, or the lock was lost, and `LOCK_UN` succeeded.
- **Cause:** the unlock asked only about the lock file's own losses.
- **Fix:** [work carries its locks](../352-work-carries-its-locks.md), and tells them when it is dropped. The unlock of a lost exclusive lock always fails.
- **Test:** `TestJ2...`
