# X3034: a removed user's bytes were saved as another's

- **Found by:** independent testing of mounts.
- **Showed:** two users wrote one file on a centre's mount. One's `close` saved what the other wrote after his removal. The other way round, her lines were dropped with his (X3033).
- **Cause:** their bytes shared one save, which was made as its last writer.
- **Fix:** a write first has another user's unsaved work on the file saved, or dropped if that user is refused. As after any dropped bytes, her `close` may then give `EIO`, though her own are saved.
- **Test:** `TestX3034...`
- **Cost:** a commit each time that a file's writer on one mount changes to another user.
