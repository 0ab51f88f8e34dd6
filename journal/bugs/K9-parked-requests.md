# K9: parked requests take many times their limit of memory

- **Found by** earlier reviews, and reproduced by that of 0f0cbb5.
- **Showed:** one user grew the primary by 1.6 GiB, with a limit of 256 MiB.
- **Cause:** a request was charged an eighth of what it grows to when it is decoded, so that honest ones fit their stream's budget.
- **Fix:** a request has two costs. The stream keeps its discount, and the account pays in full.
- **Test:** `TestK9UnansweredRequestsTakeNoMoreMemoryThanTheirLimit`.
- **Cost:** a user with hundreds of thousands of small edits in flight is slowed sooner.
