# X4322. A rollback waits ten minutes for a store

- **Found by:** independent testing of the fix to [X4312](X4312-a-rollback-vouches-for-no-moved-directory.md), which brought it to moved directories.
- **Showed:** a site and one of the other's stores were down. A rollback moved a directory of 30 files back at once, and then said nothing for 603 s.
  It failed with "11 paths cannot be put back", though they were in place. On 69e94d9c it succeeded in a second. Nothing is lost.
- **Cause,** as read: `rollback.confirm` sends a `Save`, which waits `sourcePatience` for a store that is down. Other restores give such a file up, through `whileCopying` in `internal/meta/primary/confirm.go`.
  512 files wait at once, so a large tree should take ten minutes for every 512 that are out of reach. That was not run.
- **Fix:** a confirmation that says it is a restore's (`Save.restores`) gives such a file up as other restores do. The rollback still fails, and names the files. The script now says "right".
- **Test:** `TestX4322...` in `test`.
