# X1166. After a slow failover, a true refusal is reported as `EIO` (open)

- **Found by** CI, once, in `TestEitherSiteDies`. That test is right and unchanged, so it can fail again.
- **Shows:** a site died, and the new primary served 4.4 s later, where 2 is usual. A removal that had been in flight gave `EIO`, and not `ENOENT`.
- **Cause:** the cost of [X535](X535-a-refused-change-was-seen.md)'s fix, which doubts such a refusal after 4 s. Why that failover was slow is not known; the machine was busy.
- **Why that fix stays:** without it a change that readers have seen can be called refused, which is a wrong answer.
- **Left to try:** doubting only if some server that had the old primary's journal may have been running meanwhile. Nothing has been built.
- **Test:** `TestX1166...` in `client/metaclient`, marked as a known bug.
