# X700. `sync --delete --exclude build/` deleted that directory, if the source had a file or a link of its name

- **Found by** a tester of X602's fix.
- **Showed:** all that was in the excluded directory was deleted, and the command succeeded.
- **Cause:** a pattern for directories does not match the source's file, so that is copied. [X602](X602-exclude-kept-a-directory-in-the-way.md)'s fix made way for it, and tried the patterns only on what was inside.
- **Fix:** an excluded directory that is in the way is left whole, and the error says so.
- **Test:** `TestX700...` in `access/treecopy`.
- **Cost:** none.
