# X1643. The S3 gateway accepted what it did not do

- **Seen:** deleting every listed key left the directories that a mount had made, so a key of the same name could not be put. A folder's metadata was dropped, and `Quiet` ignored.
  By reading: storage classes, redirects, a range on a whole copy, garbled dates and conditions on tags were ignored too, and a new bucket was open to all.
- **Fix:** [165](../165-what-a-gateway-accepts.md).
- **Tests:** `Objects` and `Rights` in `test/s3/testdata/cases.py`.
