# X122. A server that had fetched its neighbour's state could no longer read files that its site had

**Found by** a tester of the first fixes.

**Showed.** At a cut-off site a closed file gave `EIO`, though the site had an older generation, which the same server gave before the fix for P8.

**Cause.** The neighbour knew of a generation whose contents had yet to arrive. The server took that on without keeping a checkpoint, and marked a gap after those that it had.

**Fix.** It keeps a checkpoint first, as before any catch-up. That has every change that it took part in. While the neighbour runs, clients prefer it, for its newer checkpoint.

**Test.** `TestX122AServerThatLearnsFromItsNeighbourKeepsWhatItCouldServe`.

**Cost.** A checkpoint's space, until the site has caught up.
