# T8. A gap in a file's history was filled with older contents

- **Found by** the review of 0f0cbb5.
- **Showed:** a file that was edited outside its project was rolled back to an earlier draft.
- **Cause:** every gap between versions was taken for sampling.
- **Fix:** the server lists a gap that sampling cannot explain as a version that nobody may see. Clients of any release call that lost, so a rollback leaves the file and fails.
- **Test:** `TestT8AGapInAFilesHistoryIsNotFilledWithOlderContents`.
- **Cost:** gaps were judged by the present keeping time, until X106 and X107 were fixed.
