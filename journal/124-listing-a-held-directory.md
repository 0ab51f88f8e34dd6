# 124. Listing a held directory

*2027-01-05.*

**Problem.** With 10,000 small files offered a second, each mount in its own directories, the primary's site was killed. Nothing failed, and the pause
was 1.8 s. But the grid then saved only about 5,500 a second, and p99 was 18 s and rising. When the other site was killed, p99 was back within 4 s.

**Cause.** A failover ends every [hold](083-directory-leases.md). The mounts got new ones, but a hold comes with its directory's names only if there are at most 256, and by
then each had 780. So every new file needed a look-up at a server, and the kernel keeps the directory locked meanwhile. From the dead site that is 9 ms, or
about 90 files a second in a directory. A centre that adds to a large directory met the same limit with no fault at all.

| way | |
|---|---|
| send more names with the hold | They are read in the sequencer, which all changes wait for. And any limit is reached a little later. |
| answer the look-up "absent" unasked, and let the exclusive create find out | The open could then not be answered before its commit, and `stat` would have to be told from `open`. |
| list the whole directory as soon as it is held | Three files in a directory of a million would pay for hundreds of pages. |
| **fetch one page of the listing for each look-up that goes to a server** | The cost stays in proportion to what it may spare, and 1,024 names take one trip. Nothing changes in the servers or the protocol. |

The pages need not be of one moment. Nobody else can add a name during the hold, and the mount notes each that it gives. A page that fails or is stale ends the attempt.

**Measured.** In three runs p99 was back within 10 s, at [25 to 29 ms for the dead site's mounts](170-benchmarks-up-to-0.2.0.md#a-site-dies-under-load). The simulation's directories are small, so 42 seeds
were run with no names in a hold and pages of three. None failed.

**Still so.** A mount keeps 262,144 names for a directory, and beyond that asks a server again. So it does in a directory that it may not read, or that
several mounts fill, since that has no hold.
