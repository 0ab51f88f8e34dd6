# X3034. A user who has been removed overwrites a file, because another's `close` on that mount saves his bytes as hers

- **Found by:** independent testing of a centre's mount.
- **Class:** security.
- **Promise:** PR146: a revocation applies to the next request. PR147: a centre acts only for its mapped users.
- **Showed:** both had the file open, and bob was writing to it. After `user remove bob`, he overwrote its start. ada then wrote elsewhere in it and closed it, and his bytes were saved. If she writes nothing, they are refused.
- **Cause:** that of X3033: the servers judge only the save's author.
- **Fix:** open. Keep each user's bytes in a save of their own.
- **Test:** `test/finds/X3034-a-removed-user-writes-under-anothers-name.py`.
