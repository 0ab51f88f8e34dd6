# X977. A store can be removed from under a reader that is frozen just after an open that is not its first (open)

- **Found by** a tester of [X536](X536-frozen-just-after-a-first-open.md)'s and [X558](X558-remove-under-a-silent-reader.md)'s fixes.
- **Shows:** `twinfs cat /a /big` is stopped just after it has opened `/big`. Stores are drained and removed, `/big` is overwritten, and the read then fails.
- **Cause:** only a first open is reported at once. Freeing waits for the next report, but `node remove` goes by the last.
- **Left to try:** reporting every such open before it returns, for a round trip to the primary at each. Or having a removal wait until each session that had a pinned hold
  has reported since the copies died, which lets a killed `cat` delay it for ten minutes, much as in X557. Neither has been built.
- **Test:** `TestX977...` in `meta/sessions`, marked as a known bug. It is of the second way.
