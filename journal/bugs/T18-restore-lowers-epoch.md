# T18. A restore could lower the epoch

- **Found by** the review of 0f0cbb5.
- **Showed:** after a restore from an older backup, the stores refused the primary for good.
- **Cause:** a million was added to an epoch that was a time in seconds, which put it eleven days ahead.
- **Fix:** the epoch is the time in milliseconds. The million is added only if the clock is behind the backup's epoch.
- **Test:** `TestT18StoresObeyAGridThatIsRestoredFromAnOlderBackup`.
- **Cost:** epochs have 13 digits after a restore. A clock that was ahead at an earlier restore is X363.
