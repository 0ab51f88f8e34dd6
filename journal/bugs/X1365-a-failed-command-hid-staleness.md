# X1365. A command that failed did not say that its output was possibly stale

- **Found by** a tester of the clients.
- **Showed.** `twinfs du` at a cut-off site printed totals with no warning, if it also met an unreadable directory.
- **Cause.** The warning was given only on success.
- **Fix.** Every file command gives it, unless its error says so already.
- **Test.** `TestX1365...` in `test`.
- **Cost.** None.
