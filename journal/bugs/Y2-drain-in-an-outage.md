# Y2. A drain in an outage left a confirmed file on one machine

- **Found by** independent testing of files' contents under stress.
- **Showed:** one of a file's two stores was drained while the other site was away. Its copy was dropped, and not moved.
- **Cause:** repair and the catalog both counted the copy at the site that was away.
- **Fix:** [one count of copies](../330-one-count-of-copies.md). A blob that loses its second copy is also marked, so that it stays queued for repair.
- **Test:** `TestY2WhatWasConfirmedInAnOutageStaysOnTwoMachines`.
- **Cost:** a drain in an outage puts each of the store's blobs on two other machines, and so needs two. One new bit in a blob's record.
