# X841: a move out of a cut-off site deleted a symbolic link that had taken its file's name

- **Found by** a tester of X646's fix, by reading.
- **Cause:** both gateways made [X114](X114-move-out-of-a-cut-off-site.md)'s check only of a regular file or a directory.
- **Fix:** a gateway also remembers the link, if any, through which it showed the file. Any other link, or a special file, gets 412.
- **Tried first:** requiring that the link lead to what was shown. That refused an unchanged link whose target had changed, which [X460](X460-move-that-only-looks.md) allows.
- **Tests:** `TestX841...` in `test/access` and `test/s3`.
- **Cost:** X114's, and one more look-up and 8 bytes for each flagged file. A new link that leads nowhere cannot be read afresh, so that user cannot delete it through that gateway for up to a day.
