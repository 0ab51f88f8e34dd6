# M1. Sessions outlived a forced promotion

**Found by** the review of 0f0cbb5.

**Showed.** After `promote --lose`, two mounts held one exclusive lock; or a released lock came back; or a mount's every change gave `EIO`.

**Cause.** The clients remembered locks and lock epochs of the history that was given up, and their sessions were still good in the one that was kept.

**Fix.** The first record after a forced promotion ends every session, as a restore does (`namespace.RecoverFromForce`).

**Tests.** `TestM1...` in `test/recovery/promotion_sessions_test.go`.

**Cost.** At a forced promotion every client loses its locks, its deleted open files and its large unsaved writes, as after ten minutes of silence.
