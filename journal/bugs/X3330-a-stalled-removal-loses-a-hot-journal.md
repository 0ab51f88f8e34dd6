# X3330. A stalled removal loses a hot journal

- **Found by:** a review of the fix of U5.
- **Class:** loss.
- **Showed:** a job died in a transaction. Its journal was removed at once, and its database 3 s later. A restore called the journal spent, and half of the transaction showed.
- **Cause:** the names and times are those of a commit that is followed by a removal, where the journal must stay deleted.
- **Fix:** open. Calling it doubtful would fail the restore of every database that has ever committed. Telling them apart needs a record of who deleted the journal, which [340](../340-undoing-a-removal.md) rejected by reasoning alone.
- **Test:** `test/finds/X3330-a-stalled-removal-loses-a-hot-journal.py`.
