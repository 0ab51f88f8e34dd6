# X4024. A snapshot in an outage fills the site

- **Found by:** independent testing of the operator's tools.
- **Promise:** saves go on while a site is down (promises.md). Taking a snapshot "copies nothing" (snapshots.md).
- **Showed:** the remaining site was 60% full, with 300 MiB free. One `snapshot create`, as in the runbook's nightly backup, failed for lack of room and left 51 MiB. That room had not come back 30 s after `snapshot delete`, with a `grace` of 2 s. A save of 20 MiB outside the project gave `ENOSPC`.
- **Cause:** the fix of X3511. `makeSafe` in `internal/meta/primary/confirm.go` has the files copied one by one, and never asks whether all will fit. `roomForCopies` in `internal/meta/repair` lets each take half of what is left. Second copies count against no quota, and stay while the other site is away.
- **Fix:** the missing bytes are added up first. If they are over half of the free room, nothing is copied, and the command fails.
- **Cost:** one more walk of the project. Snapshots of several projects can each take half of what the last one left.
- **Test:** `TestX4024...` in `test`.
