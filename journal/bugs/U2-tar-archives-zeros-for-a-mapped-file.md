# U2: tar --sparse archived zeros for a file that was being filled through a mapping

- **Found by:** independent testing of a researcher's work.
- **Showed:** `stat` showed no blocks, so tar read nothing, on the same mount.
- **Cause:** `st_blocks` counted buffered writes, but not the kernel's dirty pages.
- **Fix:** while a file has pages that can be stored to, that mount shows it as having no holes. A stat that would otherwise show no blocks also saves the stores. For any other file the first read saves them, so tar says that it changed.
- **Test:** `TestU2...`
- **Cost:** `du` there counts all of such a file until it is unmapped and closed.
