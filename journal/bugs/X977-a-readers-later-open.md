# X977. A store could be removed from under a reader that was frozen just after an open that was not its first

- **Found by** a tester of [X536](X536-frozen-just-after-a-first-open.md)'s and [X558](X558-remove-under-a-silent-reader.md)'s fixes.
- **Showed:** `twinfs cat /a /big` was stopped just after it had opened `/big`. Stores were drained and removed, `/big` was overwritten, and the read then failed.
- **Cause:** only a first open is reported at once. Freeing waits for the next report, but `node remove` went by the last.
- **Fix:** a session is *pinning* while it has a handle that reads and stays at its generation. The first such open is reported before it returns, on a mount too, and also if it is by `O_CREAT`.
  A removal waits until each pinning session has reported since the store's copies died (`sessions/pins.go`). X558's record is now only that flag, and no list of files.
  A handle that only writes no longer counts as pinned, so killed uploads and dead mounts hold up nothing ([X557](X557-remove-waits-for-killed-commands.md)).
- **Cost:** `node remove` waits up to about 8 s more while anyone downloads. A download that is killed, or a Go program that has read and exits without `Close`, delays it
  until `session_autoclose` (10 minutes), whatever it had open. Other opens cost nothing more.
- **Not built:** reporting every open before it returns. That is a round trip for each, and a commit if it is to outlast a failover.
- **Not covered:** an open of which the primary can be told nothing, which is [X402](X402-opened-after-losing-the-primary.md).
- **Tests:** `TestX977...` in `test`, `meta/repair`, `meta/sessions`, `metaclient` and `files`.
