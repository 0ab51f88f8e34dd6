# J6: after a writer's fstat, make on another machine called an outdated output up to date

- **Found by:** independent testing of mounts.
- **Showed:** the other machine read the old bytes after the `fstat`, and the save then took the `fstat`'s time.
- **Cause:** a stat dated unsaved work while others could still read what it replaced.
- **Fix:** an open for reading tells the writer. What only extends the file is then saved first. An overwrite gives up the time that was shown, and takes that of its save. See [375](../375-a-reader-asks-the-writers.md). Saving an overwrite at the stat was tried before, and undone (X3065).
- **Test:** `TestJ6...`
- **Cost:** if another machine opens the file between a rewrite and its `close`, the `close` changes the time that `fstat` showed.
