# X3550. The safety net gives up a file that nobody has seen

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** a cut-off site reads a file's old contents, and removes it after the cut. Other saves then fill the stores. `trash restore` says that the file was given up early.
- **Cause:** the net yields to live saves, and cannot tell such a removal from one that was meant.
- **Open.** [KL60](KL60-the-net-gives-up-files-in-silence.md) made the loss loud. Refusing the saves instead was not tried: deleting would then free no room for a day after any outage.
- **Test:** `TestX3550...` in `test`.
