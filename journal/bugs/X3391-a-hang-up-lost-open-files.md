# X3391. A hang-up ended a mount without saving

- **Found by:** reading the code.
- **Showed:** SIGHUP, as from a closed terminal, lost the bytes of open files, and left a dead mount.
- **Cause:** only SIGINT and SIGTERM were caught.
- **Fix:** SIGHUP is treated as they are, unless it is ignored. A closed pipe to the log no longer ends the mount.
- **Test:** `TestX3391...`
