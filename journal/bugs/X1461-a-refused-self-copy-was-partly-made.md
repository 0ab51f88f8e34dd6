# X1461. A copy onto itself was refused, though some of it had been made

- **Found by** a tester of the fix of [X1361](X1361-new-metadata-orphaned-a-writer.md), which brought it.
- **Showed.** With no fault, a private copy of a file that a mount kept appending to got 503, and the mode had become 0600. That breaks PR25. So did one whose record was set and whose tags were refused.
- **Cause.** The mode, the tags and the record are separate changes, and the failure of a later one was given as the answer.
- **Fix.** Once a step has been made, any failure is an unknown outcome (`partlyMade` in `s3/exchange.go`). The contents are read before the first step, and the record is set last.
- **Test.** `TestX1461...` in `test/s3`.
- **Cost.** The steps are still not one change, and such a request gets 504.
