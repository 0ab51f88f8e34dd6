# Q24. A sparse file of 20,000 pieces could not be restored

- **Found by:** independent testing of recovery.
- **Showed:** the restore failed with "too many pieces".
- **Cause:** extents are put back in one transaction.
- **Fix:** such a file is copied. Beyond 28,000 pieces, the copy's shortest holes are filled.
- **Test:** `TestQ24...`.
- **Cost:** time and room for the copy.
