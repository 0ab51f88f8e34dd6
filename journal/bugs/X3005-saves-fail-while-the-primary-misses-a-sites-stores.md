# X3005. Saves fail while the primary misses a site's stores

- **Found by** independent testing of the core, with cuts between single machines.
- **Class:** other promise.
- **Promise:** the grid keeps serving when a network path dies; saves wait until a site with no stores is dropped.
- **Showed:** the primary's path to Southmere's stores was cut. Every save got `EIO` after 1.3 s, and a file that was being rewritten was left empty. A cut to its own site's stores did the same, until the lease moved 30 s later.
  Southmere's clients fare the same if its stores merely lose the link. If nobody reaches those stores, saves wait and succeed.
- **Cause:** the primary marks the stores down, but they still give receipts. A client with no better store tries them (`pick`, in `client/storeclient`), so its upload succeeds and never comes to `awaitsDrop`.
  `committable` (`meta/catalog/index.go`) refuses such a receipt, and the save gives up after a few answers of `NeedsCopy`.
- **Fix:** a store reaches the primary through a follower, and the primary reaches it through another server, so it stays up. A save whose receipts were refused takes no more from stores that are listed as down, and so waits. See [386](../386-ways-round-to-the-stores.md).
- **Test:** `TestX3005...` in `client/storeclient`.
