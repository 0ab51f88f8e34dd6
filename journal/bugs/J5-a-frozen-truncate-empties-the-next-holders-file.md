# J5: a truncate that a freeze had caught emptied the next holder's file

- **Found by:** independent testing of mounts.
- **Showed:** 5 of 12 files were emptied when the mount woke, and those calls returned 0.
- **Cause:** a truncation by path was saved with no lock noted, so it was sent again in the next lock epoch. So was a file's creation.
- **Fix:** [work carries its locks](../352-work-carries-its-locks.md), and both now do.
- **Test:** `TestJ5...`
