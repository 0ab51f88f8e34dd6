# X981. A restore to another path failed, though it had restored everything

- **Found by** a tester of [X917](X917-a-restore-that-left-files-unsaid.md)'s fix, which caused it.
- **Showed:** when the old path had been made again, and something deleted from it.
- **Cause:** the new directory is not in the trash, and so was taken to be gone.
- **Fix:** one that still has its path is passed over.
- **Cost:** none.
- **Test:** `TestX981...` in `test`.
