# X3616. A release passes while an unused backup's server is down

- **Found by:** a review of what [X3473](X3473-a-newer-backup-is-dropped-for-an-older-one.md) left.
- **Shows:** While a server whose restored backup was not used is down, `node release` does not refuse, and deletes that backup's contents.
- **Cause:** Only that server has the note.
- **Fix:** a release is refused while a metadata server does not answer. A note in the metadata would miss a server that died before sending it.
- **Cost:** while a site is lost, a release needs `--force`.
- **Test:** `TestX3616...`.
