# X1160. The fault `metadata-fills` could fail by chance (a mistake of the test's)

- **Found by** the simulation, with seed 179923706856978.
- **Showed:** "make folders: input/output error", through the mount that writes behind, just after a cut in which it had lost changes.
- **Cause:** [the limits](../../docs/limits.md#1-success-means-safe-at-both-sites) require that `EIO` until the user's next `fsync`. The fault's step and the worker are one user, and the worker had not yet made it.
- **Fix:** after such an `EIO` the step waits until an `fsync` of the worker's has failed too, which the judge then weighs, and must succeed.
- **Test:** that seed, at the commit before.
