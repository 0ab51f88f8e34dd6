# X105. The trash's commands still passed over very long paths

- **Found by** a tester of the first fixes.
- **Showed:** `trash empty` left such files, and `trash restore` those whose directories still existed. Both succeeded.
- **Cause:** X53 found them only for a restore, and only through a deleted directory.
- **Fix:** every listing finds them by their directories. A restore that cannot reach one fails, and naming its own directory works.
- **Test:** `TestX105NoCommandOfTheTrashPassesOverAVeryLongPath`.
- **Cost:** a second listing, if the trash has such paths.
