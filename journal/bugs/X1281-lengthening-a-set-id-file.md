# X1281. An unseen user's `ftruncate` of a set-ID file gave `EIO`

- **Found by** [X1042](X1042-lengthening-needed-the-right-to-write.md)'s fixer, by reading. It came with [X971](X971-an-unseen-truncation-kept-set-id.md)'s fix, and X983's widened it.
- **Showed:** with no fault, for a lengthening to a size that is suspected, or a truncation to the same size.
- **Cause:** such a truncation may be the kernel's own, after a failed write. What stands in for it cleared no bits, so it was refused.
- **Fix:** it clears them, as a real one does.
- **Test:** `TestX1281...` in `test`.
- **Cost:** an unseen user's asynchronous write that fails can clear the bits too, as Linux does on a local disk before it writes.
