# KL60. The safety net gave up files early, and told only the audit log

- **Found by:** a review of the documented limits.
- **Showed:** by reading: an owner found nothing to restore, and no reason why.
- **Cause:** nothing recorded an eviction. The net must shrink before saves are refused, so evictions stay.
- **Fix:** each net records how much it has given up, and of what time. `quota`, `trash list`, `trash restore` and `versions list` report that for two weeks.
- **Test:** `TestKL60...`.
- **Cost:** one key for each user whom it has happened to.
