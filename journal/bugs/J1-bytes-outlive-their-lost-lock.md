# J1: bytes that were written under a lost lock landed under the next holder's

- **Found by:** independent testing of mounts.
- **Showed:** a job let go of its lock in or after a long cut, and its unsaved bytes were then saved with no error.
- **Cause:** the lock was tied to the handle, and counted only while its holder believed in it.
- **Fix:** [work carries its locks](../352-work-carries-its-locks.md). Letting go clears nothing.
- **Test:** `TestJ1...`
