# X3471. A store's restart fails saves, and empties files

- **Found by:** independent testing of the operator's tools.
- **Class:** other promise. It is a regression, and a file's old contents are lost, though an error is given.
- **Promise:** runbook.md: in a restart or upgrade of one server at a time, "programs see pauses, and no errors".
- **Showed:** each site had one store, and one was stopped for 12 s, as by a reboot. A file that was overwritten meanwhile got `EROFS` after 8 s, and was left empty. Release 0.3.0 waits for the store, and saves it.
- **Cause:** since the fix of E3, the primary announces `REFUSED` after `savesPatience`, 5 s. `Router.Writable` then fails, which also ends the saves that were already waiting (`uploader.awaitStores`), after their files have been truncated.
- **Fix:** while every metadata server is in sync, opens are held for 15 s, as long as an upload waits. The refusal never ends an upload that is already waiting.
- **Test:** `TestX3471...`, in `testing/sim`, and `TestX3592...`.
- **Cost:** in such a grid the first `EROFS` comes 10 s later.
