# X4023. A salvage follows a link out of its directory

- **Found by:** independent testing of the operator's tools.
- **Promise:** `salvage` copies files to its new directory, and "nothing else is changed" (its help). No client gets past a mode (security.md).
- **Showed:** in an outage, a user replaced `data/form` by a hard link, renamed `data`, and made `data` a symbolic link to `/bob`. After a promotion, `twinfs salvage twinfs:/salvaged` wrote her file into the live `/bob`, gave that directory to her, and opened it.
  Whoever may write the grid's top can do the same with a link below a directory of their own named `/.twinfs-earlier`.
- **Cause:** `gridSalvage` in `cmd/twinfs/salvage.go` follows links, as the administrator, where `localSalvage` has `os.Root`. `compareRemoved` names a file by its path in the grid's history, and `compareKept` by one below `earlierDir`. Either can pass through a link that has just been recovered. Since the fix of X3870, `guard` also changes the owner and mode there.
- **Fix:** neither kind of destination makes or uses a directory through a link. Every path is now by the history that was given up, and `.twinfs-earlier` gets a number if that has the name, so no path leads through one.
- **Test:** `TestX4023...`.
