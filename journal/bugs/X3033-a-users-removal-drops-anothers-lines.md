# X3033. When one user of a centre's mount is removed, another's `close` of a log that they share fails, and drops her lines

- **Found by:** independent testing of a centre's mount.
- **Class:** wrong answer.
- **Promise:** `close` saves the bytes of a user who may write the file. `EACCES` means that she may not.
- **Showed:** ada and then bob appended to one log. After `user remove bob`, or `centre unmap`, ada's `close` or `fsync` gave `EACCES` on a healthy grid, and her line was gone.
- **Cause:** a file's unsaved bytes go in one save, whose author is the last of its writers to have joined (`files/saver.go`, `author`). His refusal drops them all.
- **Fix:** her lines have been saved since X3034. Now the work of a user who is no longer admitted fails only his own descriptors' `close` and `fsync`.
- **Test:** `TestX3033...`
