# X114. A move out of a cut-off site gets an old file, and deletes the new one

- **Found by** a tester of the first fixes.
- **Showed.** The requests of `aws s3 mv s3://bucket/key .`: a flagged GET during a cut, and a DELETE once it has healed.
- **Cause.** Stock tools neither see the flag nor put a condition on their DELETE.
- **Fix.** Each gateway remembers which state of a file it gave a user flagged (`access/stalereads`). That user's DELETE is held to that state, and gets 412 for any other, until they have read the file afresh or replaced it.
- **Cost.** A DELETE that is meant is refused too, for up to a day, unless it has `If-Match`. That can be so even if the flagged GET failed. After 262,144 flagged files, so is any other of that user's. A gateway keeps about 50 bytes for each.
- **What remains cannot be refused.** The DELETE may go to the other site's gateway, during the cut. No message of the GET can have reached that, so it is the same there as a DELETE that is meant, which must succeed; and the GET must be answered (promise 5).
  A gateway keeps nothing on disk, so one that has restarted is in the same position. Nor does it tell two of one user's programs apart: a current read by one frees the other's DELETE. Only the client can avoid these, with `Twinfs-Stale: refuse` or `If-Match`. A project's trash keeps the file.
- **The rest of the fix.** [The safety net](../140-the-safety-net.md) keeps the newer file for seven days, whichever gateway deletes it.
- **Tests.** `TestX114AMoveOutOf...` in `test/s3` and `test/access`. `TestX114WhatAMoveThroughTwoGateways...` used to demand a refusal, and now restores the file.
