# X3111. Renaming a directory in an outage marks no file below it

- **Found by:** a review of the fixes to confirmations.
- **Showed:** the mark names both sites, though one has no such path. This is what is left of Y26.
- **Cause:** only files whose own inodes are written are marked.
- **Fix:** one key lists the directories that have moved in the present absence, and reading a mark looks above the file. A flagged answer does not.
- **Test:** `TestX3111TheMarkFollowsTheNamesOfDirectoriesAbove`.
- **Cost:** a new key, behind the gate. In an outage an open reads it, and climbs if it lists any. After 1,024 such moves every mark names one site, until the other is back.
- **Followed by:** [X3633](X3633-a-flagged-mark-ignores-a-renamed-directory.md).
