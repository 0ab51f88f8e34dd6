# X1761. A record was split if its lease lapsed after a part was saved

- **Found by** [X341](X341-an-unseen-writev-is-torn.md)'s fixer, as what that leaves.
- **Shows:** the kernel cuts an untraced `writev`. Its first part is saved, by `O_DSYNC` or another's `close`. The mount is frozen or cut off for 1.5 s, and another machine appends. The second part lands after that, and every call succeeds.
- **What is not ours:** with `O_DSYNC` the first part must be saved before the kernel sends the second, so a fault can always leave half a record.
- **What is:** the silence. The mount knows that an append may continue a record, so its save could be refused if the file has grown. And without `O_DSYNC`, a `close` could wait for the record's end.
- **Ended by refusal.** A save whose first append may continue a record says so. The primary refuses it unless the lease still covers the file's last byte, which another's append takes from a lapsed lease. A primary of 0.2.0 ignores the flag.
  So the lease must outlast the record. It no longer ends because a reply shows that it has lapsed, or because no fence came in 10 s or at all. It lapses then.
- **Cost:** an untraced program's whole record cannot be told from a part. If one was saved by a read or a `close`, and another machine appends during a fault, the next is refused too.
- **Not done:** a `close` that waits for the record's end. It would cost a fork each time, and `O_DSYNC` would still need the refusal.
- **Test:** `TestX1761...` in `internal/client/files`.
