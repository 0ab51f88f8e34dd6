# X3033. When one user of a centre's mount is removed, another's `close` of a log that they share fails, and drops her lines

- **Found by:** independent testing of a centre's mount.
- **Class:** wrong answer.
- **Promise:** PR64 and PR65: `close` saves the bytes of a user who may write the file. `EACCES` means that she may not.
- **Showed:** ada and then bob appended to one log. After `user remove bob`, or `centre unmap`, ada's `close` or `fsync` gave `EACCES` on a healthy grid, and her line was gone.
- **Cause:** a file's unsaved bytes go in one save, whose author is the last of its writers to have joined (`files/saver.go`, `author`). His refusal drops them all.
- **Fix:** open. Keep each user's bytes in a save of their own. That mends X3034 too.
- **Test:** `test/finds/X3033-a-users-removal-drops-anothers-lines.py`.
