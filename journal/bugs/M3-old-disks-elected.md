# M3. A site on old disks was elected

**Found by** the review of 0f0cbb5.

**Showed.** With the other site down and both of a site's metadata disks from a backup, the grid served old files unflagged, and took writes.

**Cause.** A restarted server was content to compare journals with its neighbour, from the same backup. The only other guard, the newest commit that the voters pass round, was in memory alone.

**Fix.** A journal that ends before the sites parted, which the membership records, is refused. A restarted server compares with a server of the other site,
or one that has not restarted, or else with all that are in sync. The witness saves the newest commit that it has heard of, each second.

**Tests.** `TestM3...`, in `test` and `internal/testing/sim`.

**Cost.** If both of a site's servers restart while the other site's only server in sync is down, the grid is read-only until that returns or an operator promotes.
The witness writes once a second while there are commits, and its file has a new field. What was left is fixed by [X70](X70-witness-down-through-a-rejoin.md) and [X123](X123-witness-misses-the-last-second.md).
