# B4: logrotate on another machine lost a log's last lines

- **Found by:** independent testing of what users report of other file systems.
- **Showed:** after `copytruncate`, seconds of lines were in neither file, and no call had failed.
- **Cause:** the copy lacked the unsaved lines. The truncation then had them saved, and cut them off.
- **Fix:** an open for reading has the other mounts save a log's lines first. See [375](../375-a-reader-asks-the-writers.md).
- **Test:** `TestB4...`
