# X240: an open file cannot read restored bytes that have gone again

- **Found by** a tester of the first fixes.
- **Seen:** caused by G6's fix. A file of the Go client was opened, a version was restored, the file saved, and another client cut the restored bytes off again. Every read of them was refused.
- **Cause:** a save or a lock takes a private handle to a new generation, but left its grant as it was. A renewal uncovers only what is in use by then.
- **Fix:** the reply to either brings an amended grant, if the one that was sent hides some of that generation (`uncover`).
- **Test:** `TestX240AnOpenFileReadsRestoredBytesThatHaveGoneAgain`.
- **Cost:** a lock, or a save by a private reader, goes through the file's extents if its grant hides anything.
- **Left:** a Go client of 0.1.0 ignores the amended grant. See [X243](X243-older-clients-and-restored-bytes.md).
