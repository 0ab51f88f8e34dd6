# X4801. A mended store stayed marked as slow

- **Found by:** `TestTheStatusNamesASlowStoreUntilItKeepsUp`, on overloaded cores. The store was still named 60 s after its path was mended.
- **Cause,** by reading: the grid made about 35 saves a second, and a marked store gets one in 256. A sender's time for it counted only if the store's own time came in the very next heartbeat, and it had often come in the one before.
  Clearing then took four prompt samples in a row, and each sample put off the mark's lapse by a minute.
- **Fix:** the store's last time will do, for 3 s. One prompt sample clears a mark if none has been slow for 5 s. With no samples it lapses in 35 s.
- **Cost:** a store that is slow only under load is tried again sooner.
- **Tests:** `TestX4801...` in `internal/net/lag`. The whole-grid test now stops its load 10 s after the mending, so the lapse bounds its wait. Of 16 runs on two cores all passed, and four took long enough to have needed that.
