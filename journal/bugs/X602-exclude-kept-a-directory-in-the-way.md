# X602. With any `--exclude`, `sync --delete` could not replace a directory by a file

- **Found by** a tester of the clients.
- **Showed:** it failed with "directory not empty", though nothing there was excluded. Nothing was lost.
- **Cause:** with patterns a tree is not removed whole, and only the removal of what the source lacks went into it.
- **Fix:** what is in the way is emptied too, apart from excluded files. If there are any, the error says so.
- **Test:** `TestX602...` in `access/treecopy`.
- **Cost:** such a directory is emptied one file at a time.
