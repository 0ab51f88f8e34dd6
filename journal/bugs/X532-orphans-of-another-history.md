# X532. A primary on old disks deleted the files that it did not know

**Showed.** In [X530](X530-old-disks-at-both-sites.md), both copies of a confirmed file were deleted as orphans before the server that knew of it came back. `twinfs salvage` could not recover it.

**Cause.** An orphan from before the primary's time waited only for both sites to be in sync. One server at each is enough for that.

**Fix.** It also waits until the primary has met every voter in its own history, since a site's servers last both restarted.

**Tests.** `TestX532...`, in `internal/meta/repair` and `internal/testing/sim`.

**Cost.** If a voter stays down after a site's servers have both restarted, uploads that were abandoned before then keep their space until it is back or replaced.

**Found by** a tester of the core.
