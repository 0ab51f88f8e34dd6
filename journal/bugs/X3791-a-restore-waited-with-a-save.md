# X3791. A restore waited with a save for a store

- **Found by** reading the code, and reproduced on repair's rig.
- **Showed:** a save waited for the only store of its file. A restore that named the file waited as long, up to ten minutes, where it should give the file up and go on.
- **Cause:** all who wanted one file copied shared one attempt, with the first one's patience.
- **Fix:** only those of equal patience share one.
- **Test:** `TestX3791...` in `internal/meta/repair`.
