# X1482. `trash restore` gives a hard-linked name a file of an earlier directory

- **Found by** the auditor of the promises. It is a remainder of [X1411](X1411-restore-gives-a-link-an-older-file.md).
- **Shows:** `run` is removed with `run/config` in it, and made again. A new `run/config` gets a second name, and loses the first. `trash restore run/config` gives the old file, and succeeds. Nothing is lost: the new one is under its other name.
- **Cause:** a link's removal is recorded only if the name has a past in that very directory, and is looked for only there. `Restore` chooses by path, over all directories that had it.
- **Not taken:** refusing every file of an earlier directory. That would refuse the usual case too, in which the directory was made again in order to restore it.
- **Fix:** in a project with a trash, every removal of a link leaves a former entry, and marks its directory. A listing of the trash asks each marked directory that has had the path (`namespace/superseded.go`).
  From half of the history's limit, the mark has the time of the removal instead, and every older file of an earlier directory of that path then needs `--inode`.
- **Cost:** one former entry for each removed link, as in deleting a `cp -al` snapshot. A page of the trash reads the former entries of its deleted directories' names.
- **Tests:** `TestX1482...` in `test` and in `internal/meta/namespace`.
