# X3551. A read of the page cache gives EINTR beside a truncation

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** while another machine keeps emptying a file and this one appends, 40 of 566,365 calls gave `EINTR` in one test, and 5 of 6,893 in the other. One uses `sendfile`, and the other `read` with `--old-kernel`.
  It is probably what ended [the long run of `test/freshness`](../303-freshness-and-outside-suites.md).
- **Cause:** the read would deadlock with a write, and only its failure frees the page.
- **Open.** [190](../190-no-size-grows-over-padding.md) has what was tried. Nothing was added.
- **Test:** `TestX3551...` in `test/posix`.
