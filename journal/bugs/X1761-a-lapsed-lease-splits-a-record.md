# X1761. A record is split if its lease lapses after a part was saved (open)

- **Found by** [X341](X341-an-unseen-writev-is-torn.md)'s fixer, as what that leaves.
- **Shows:** the kernel cuts an untraced `writev`. Its first part is saved, by `O_DSYNC` or another's `close`. The mount is frozen or cut off for 1.5 s, and another machine appends. The second part lands after that, and every call succeeds.
- **What is not ours:** with `O_DSYNC` the first part must be saved before the kernel sends the second, so a fault can always leave half a record.
- **What is:** the silence. The mount knows that an append may continue a record, so its save could be refused if the file has grown. And without `O_DSYNC`, a `close` could wait for the record's end.
- **Test:** `TestX1761...` in `internal/client/files`.
