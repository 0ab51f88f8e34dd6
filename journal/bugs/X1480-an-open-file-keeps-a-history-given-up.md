# X1480. A mount gave new opens the contents of a history that was given up

- **Found by** the auditor of the promises. It is the mount's side of [X1410](X1410-etag-of-a-history-given-up.md).
- **Showed:** two histories each edited a file once. After `promote --lose`, while any program held it open on a mount, every open there read the lost edit, unflagged, until the next save.
- **Cause:** the mount asked again after the promotion, but took an answer of an equal generation for the same bytes.
- **Fix:** `vnode.isRival`. After a leap in the epoch, a current answer of an equal generation replaces the base whole. A private reader keeps its own until it is asked to move.
  It does not go by `Attr.era`, which a hold's own answers and release 0.1.0's servers lack.
- **Cost:** a forced promotion or a restore drops the cached pages of every open file, once.
- **Test:** `TestX1480...` in `files`.
