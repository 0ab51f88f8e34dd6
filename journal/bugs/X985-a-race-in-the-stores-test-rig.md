# X985. The stores' test rig read a file without its lock

- **Found by** CI, under the race detector.
- **Showed:** `TestOneReportOfDamageDoesNotWaitForAnother` failed now and then, with those that ran beside it.
- **Cause:** to flip a bit, the rig searched the in-memory disk's own buffer while the store appended to it. The store was not at fault.
- **Fix:** it searches a copy.
- **Cost:** none.
- **Test:** that one, with `-race`.
