# X3034. A user who has been removed overwrites a file, because another's `close` on that mount saves his bytes as hers

- **Found by:** independent testing of a centre's mount.
- **Class:** security.
- **Promise:** a revocation applies to the next request. A centre acts only for its mapped users.
- **Showed:** both had the file open, and bob was writing to it. After `user remove bob`, he overwrote its start. ada then wrote elsewhere in it and closed it, and his bytes were saved. If she writes nothing, they are refused.
- **Cause:** that of X3033: the servers judge only the save's author.
- **Fix:** a write first has another user's unsaved work on the file saved, or dropped if that user is refused. As after any dropped bytes, her `close` may then give `EIO`, though her own are saved.
- **Test:** `TestX3034...`
- **Cost:** a commit each time that a file's writer on one mount changes to another user.
