# X1482. `trash restore` gives a hard-linked name a file of an earlier directory (open)

- **Found by** the auditor of the promises. It is a remainder of [X1411](X1411-restore-gives-a-link-an-older-file.md).
- **Shows:** `run` is removed with `run/config` in it, and made again. A new `run/config` gets a second name, and loses the first. `trash restore run/config` gives the old file, and succeeds. Nothing is lost: the new one is under its other name.
- **Cause:** a link's removal is recorded only if the name has a past in that very directory, and is looked for only there. `Restore` chooses by path, over all directories that had it.
- **Why it is not fixed:** nothing was built. To refuse every file of an earlier directory would also refuse the usual case, in which the directory was made again in order to restore it.
- **Left to try:** record every removal of a link in a project with a trash, at the cost of a former entry each, and have `Restore` ask each directory that had the path.
- **Test:** `TestX1482...` in `test`, marked as a known bug.
