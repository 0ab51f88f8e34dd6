# X3: the second checker took F2's report for a broken promise

- **Found by** a fault test.
- **Showed:** `TestNothingThatFailedUndoesWhatCameAfter` failed: a `close` had dropped bytes in a cut, and after the heal that mount's next `fsync` of the file gave `EIO`.
- **Cause:** that is what F2's fix must do. The checker allowed no error after a fault, as the other did before X115.
- **Fix:** it follows which file each mount may have dropped bytes of, and allows `EIO` to one `fsync` of that file there, and to the renames and exchanges that would publish it until then (X22, X140), which must change nothing. Its workload, timing and other checks are the same.
- **Test:** `TestDroppedBytesExcuseOnlyTheirOwnReport`.
- **Cost:** none to the product.
