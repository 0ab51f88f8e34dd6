# X1471. With a half-full history, `trash restore` still gave a hard-linked name an older file

- **Found by** [X1411](X1411-restore-gives-a-link-an-older-file.md)'s fixer, as its limit.
- **Cause:** so that links which come and go cannot fill a limit on files, a project with only a trash recorded no removal of a link from half of that limit.
- **Fix:** it still records the first after each file that went to the trash under that name, which is the only one that a restore needs.
- **Cost:** at most one more former entry for each deleted file. From half of the limit, such a removal reads all the name's former entries.
- **Test:** `TestX1471...` in `internal/meta/namespace`.
