# X3620. A restore fills a file that was opened before an upgrade ended

- **Found by:** a review of what [366](../366-what-a-restore-may-reveal.md) left.
- **Shows:** `snapshot restore` can show old, private contents to someone who has had the file open since before the upgrade from 0.3.0 was finished.
- **Cause:** Exposures are counted only once protocol 6 is retired.
- **Open.** No fix has been tried. One that might do: restore by copying from any snapshot that is older than that.
- **Test:** `TestX3620...`, which is expected to fail.
