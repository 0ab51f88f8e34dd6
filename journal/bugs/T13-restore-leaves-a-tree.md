# T13. `trash restore` counted a whole tree that it left as one file

- **Found by** the review of 0f0cbb5.
- **Showed:** "left 1 file", with 51 left to expire, after a job had made the directory again.
- **Cause:** the contents of a directory whose name was taken were neither restored nor counted.
- **Fix:** they go into the new directory, if it has the same owner and lets in nobody new. Otherwise they are all counted, and the restore fails.
- **Test:** `TestT13ARestoreBringsBackOrCountsEveryFile`, `TestT13ATreeGoesOnlyIntoADirectoryThatIsAsPrivate`.
- **Cost:** none.
