# X3552. A read of unsaved appends fails in a cut

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** a job has appended to a log, and its site is cut off. A reader on that mount gets `EIO`. The job's `close` succeeds after the cut.
- **Cause:** an append has no place until it is saved, and the mount may neither hide it nor show it in a place that it can lose.
- **Open.** Showing it was [X1099](X1099-a-read-append-moves-in-a-cut.md), a wrong answer. Nothing else was tried.
- **Test:** `TestX3552...` in `test`.
