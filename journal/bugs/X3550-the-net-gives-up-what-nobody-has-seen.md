# X3550. The safety net gives up a file that nobody has seen

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** a cut-off site reads a file's old contents, and removes it after the cut. Other saves then fill the stores. `trash restore` says that the file was given up early.
- **Cause:** the net yields to live saves, and cannot tell such a removal from one that was meant.
- **Fix:** a client says when it has lately had a flagged answer, and what it then destroys of an absence does not yield to saves. See [413](../413-what-the-net-does-not-give-up.md).
- **Cost:** such a removal frees no room for seven days, or until `twinfs trash empty`.
- **Later:** [X3790](X3790-the-net-gives-up-what-another-client-removed.md).
- **Test:** `TestX3550...` in `test`.
