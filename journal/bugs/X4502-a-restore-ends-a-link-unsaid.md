# X4502. A restore ends a link to share, unsaid

- **Found by:** use of the file browser.
- **Showed:** a file was shared, replaced by an upload, and restored. The link had ended, and its owner was not told.
- **Cause:** a file loses its links as it leaves the trash, so that withdrawn ones stay withdrawn ([111](../111-share-links.md)). The replaced file's go with that file.
- **Fix:** both restores' dialogs count the links at stake, and warn. So does the dialog that makes a link.
- **Not chosen:** handing the replaced file's links to the restored one. That file may be another user's, or one that only had the name, and the link would publish it.
- **For users:** the commands that restore give no such warning.
- **Test:** `TestX4502...` in `test/access`.
