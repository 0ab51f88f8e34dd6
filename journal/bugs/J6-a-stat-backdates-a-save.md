# J6: after a writer's fstat, make on another machine called an outdated output up to date

- **Found by:** independent testing of mounts.
- **Showed:** the other machine read the old bytes after the `fstat`, and the save then took the `fstat`'s time.
- **Cause:** a stat dated unsaved work while others could still read what it replaced.
- **Fix:** a stat first saves work that overwrites saved bytes. Work that only extends a file is still dated up to 2 s before it is seen, since a logger that stats at each line would otherwise commit each.
- **Test:** `TestJ6...`
- **Cost:** a commit for each stat that follows an overwrite.
