# X4042. A cancelled `RemoveAll` hides its outcome

- **Found by:** independent testing of the Go package, which ended 18,000 calls' contexts at random moments during faults.
- **Promise:** `ErrUnknownOutcome` marks a change that may or may not have happened (the package's documentation).
- **Showed:** `RemoveAll` of one file removed it, and gave a bare `context.DeadlineExceeded`. `Remove` and 18 other kinds of call gave `ErrUnknownOutcome`.
- **Cause:** `Dir.removeAll` in `client/removeall.go` returns `context.Cause(work)`. The parent context's end comes first, and hides the step's own error, or its success.
- **Fix:** if the context ends first, the error is `ErrUnknownOutcome` too. So it is for `EmptyTrash`, `Restore`, `RestoreEarlierTree` and `DiscardVersions`, which had the same mistake.
- **Test:** `TestX4042...`.
