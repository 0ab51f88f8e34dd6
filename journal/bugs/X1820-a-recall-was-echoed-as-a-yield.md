# X1820. A recall was echoed as a yield

**Found by** a stress test for X1682, soon after [195](../195-pages-are-dropped-only-when-they-change.md) had brought it in.

**Showed.** A truncation waited for tens of seconds, beside a mount that kept opening and closing the file and had since gone idle.
**Cause.** A client answers the recall of a lease that it no longer has by sending the same name back. That now had the recall's number, so the primary took it for a yield. It refuses one of a stalled lease, or in a batch, and so the lease stayed.
**Fix.** The answer names only the lease.
**Test.** `TestX1820...`, in `metaclient`. The stress test had hung within five rounds each time, and then ran fourteen.
