# U2: tar --sparse archived zeros for a file that was being filled through a mapping

- **Found by:** independent testing of a researcher's work.
- **Showed:** `stat` showed no blocks, so tar read nothing, on the same mount.
- **Cause:** `st_blocks` counted buffered writes, but not the kernel's dirty pages.
- **Fix:** while a file has pages that can be stored to, that mount shows it as having no holes. The archive is right. But the read saves the stores, which moves the `mtime`, so tar says that the file changed as it read it.
- **Test:** `TestU2...`
- **Cost:** `du` there counts all of such a file until it is unmapped and closed.
