# J22: a mount that got SIGTERM exited 0, and dropped what was written to its open files

- **Found by:** independent testing of mounts.
- **Showed:** a log lacked its last line, and a new file was empty.
- **Cause:** the mount's end saved only unmapped pages and the changes that were written behind.
- **Fix:** it refuses further writes, saves every open file, and fails with the names of those that it could not.
- **Test:** `TestJ22...`
