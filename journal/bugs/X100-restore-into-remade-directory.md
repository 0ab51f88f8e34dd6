# X100. A restore into a directory that was made again gave the older files

- **Found by** a tester of the first fixes.
- **Showed:** `trash restore out` brought back the files of an earlier `out`, and not those just deleted from the present one, and succeeded.
- **Cause:** T13's merge knew only the deleted directory, or raced with the present one.
- **Fix:** the present directory gets its files first, and then the earlier ones, from the last to be deleted.
- **Test:** `TestX100ARestoreTakesTheLastFileOfADirectoryThatWasMadeAgain`.
- **Cost:** none.
