# T12. `trash restore` gave an older file than the last one deleted

- **Found by** the review of 0f0cbb5.
- **Showed:** after `mv f.tmp f; rm f` on a mount that writes behind, 9 names of 20 came back wrong.
- **Cause:** a batch of changes shared one time, and the trash is ordered by time.
- **Fix:** the sequencer gives each change a later nanosecond than the last.
- **Test:** `TestT12ARestoreTakesTheFileThatWasDeletedLast`.
- **Cost:** none.
