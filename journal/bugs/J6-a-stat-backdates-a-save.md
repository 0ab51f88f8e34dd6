# J6: after a writer's fstat, make on another machine called an outdated output up to date

- **Found by:** independent testing of mounts.
- **Showed:** the other machine read the old bytes after the `fstat`, and the save then took the `fstat`'s time.
- **Cause:** a stat dated unsaved work while others could still read what it replaced.
- **Fix:** open. Saving an overwrite at the stat was tried and undone: anyone's `stat` then saved a half-written file (X3065), which is worse. Dating the save later makes git take its own files for edited ones ([150](../150-shown-times.md)).
- **Test:** `TestJ6...`
