# N6: one user stops the freeing of every deleted file

- **Found by** the review of 0f0cbb5.
- **Showed:** while a modified client kept writing to a removed file that it did not report as open, nobody's deleted files were freed.
- **Cause:** the first step of `Reclaim` only took the file out of use. Each save put it in use again, so the round never ended.
- **Fix:** that step also makes the file unusable.
- **Test:** `TestN6OneUsersRemovedFileDoesNotStopAllFreeing`.
- **Cost:** none.
