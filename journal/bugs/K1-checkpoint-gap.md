# K1 = P2. After more than 16 absences a flagged read undid a save made in sync

**Found by** earlier reviews, and reproduced by that of 0f0cbb5.

**Showed.** A cut-off site gave a file as it was before a save that had been confirmed at both sites.

**Cause.** The search for an older generation stepped over a missing checkpoint: one dropped as the 17th or as damaged, or one that could not be made.

**Fix.** Each such gap is noted on disk, and the search crosses it only for a file that has the same inode and generation on both sides. The third oldest
checkpoint goes and not the second, so files that are owed from the first, long absence stay readable. Dropping the oldest would have given `EIO` for all of those.

**Tests.** `TestK1...`, in `test`, `namespace` and `metadb`.

**Cost.** A file that changed in a gap, and whose newest contents are owed, gives `EIO` at a cut-off site. A checkpoint's folder may have a file `GAP`, which 0.1.0 ignores.
