# X901. Making a project of a `cp -al` snapshot stopped the original's versions

- **Found by** a tester of the operator's tools.
- **Showed:** `/data` kept versions. After `quota set project /snap`, an overwrite of a file with a name in each kept none, and a rollback could not undo it.
- **Cause:** the file counts in whichever project adopted it last, and a save asked only that one.
- **Fix:** a save asks the projects of all the file's names (`namespace/keeper.go`). The version goes to the one that keeps it longest.
- **Cost:** each save to a file of several names reads those, and their directories.
- **Test:** `TestX901...` in `meta/namespace`.
