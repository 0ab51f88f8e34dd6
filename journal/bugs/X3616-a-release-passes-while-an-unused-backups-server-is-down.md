# X3616. A release passes while an unused backup's server is down

- **Found by:** a review of what [X3473](X3473-a-newer-backup-is-dropped-for-an-older-one.md) left.
- **Shows:** While a server whose restored backup was not used is down, `node release` does not refuse, and deletes that backup's contents.
- **Cause:** Only that server has the note.
- **Open.** No fix has been tried. One that might do: refuse a release while a metadata server does not answer, or put the note in the metadata.
- **Test:** `TestX3616...`, which is expected to fail.
