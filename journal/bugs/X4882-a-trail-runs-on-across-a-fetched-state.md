# X4882. A trail runs on across a fetched state

- **Found by:** a review of [511](../511-caches-outlive-a-failover.md). No release has it, and it was not brought about on a grid.
- **Class:** wrong answer.
- **Would show:** a deposed primary has uncommitted records up to some number. It fetches another server's state, which happens to end at that very number, and later becomes primary again. It then grants suspended caches their callbacks, though it was never told what the replaced records touched.
- **Cause:** the trail knew a gap only by the records' numbers.
- **Fix:** it also compares the epoch in which the journal ends with that of its own last record.
- **Test:** `TestX4882...` in `meta/leases`.
