# X3851. Reads wait with a save while a site's stores are dead

- **Found by:** independent testing of the core, under load.
- **Class:** hang.
- **Promise:** promises.md: when a site's stores are all dead, or their disks all hang, writes wait and reads "go on".
- **Showed:** a job synced its log just after the other site's stores had died. On that mount, `ls -l` of the directory and a read of the log's first ten bytes took 29 s.
  Under load such reads took up to 33 s. Another mount answered both at once.
- **Cause:** by reading, what is left of X3595. `sharedFile.mayAwaitStore`, in `internal/client/files/stat.go`, ends a stat's wait only for a save that is `dirtySent`.
  This one is still uploading, in `uploader.run`, until the site is dropped.
- **Fix:** the 10 s count from the start of the save, and so include its upload. A read that reaches the unsaved lines still waits for them (X3552).
- **Test:** `TestX3851...`
