# X115. The checker took F2's report of dropped bytes for a broken promise

- **Found by** a fault test.
- **Showed.** `TestRandomFaults` failed in `site-fills`: an append's `fsync` gave `EIO`, where only `ENOSPC` was allowed.
- **Cause.** Another worker's append to that file had been dropped on the same mount. Since F2, each descriptor that was open then reports that once, as docs/posix.md says. It cannot say `ENOSPC`, which means that its own append changed nothing.
- **Fix.** The judge allows an append's `EIO` if a fault failed another append of that client to that file since the descriptor's last. A record has a new field, `since`, for that.
- **Test.** Five histories in `TestTheJudgeNamesTheBrokenPromise`.
- **Cost.** None to the product.
