# X1000. Old disks let a stale site take over if no store objects

- **Found by** X960's fixer, by reading.
- **Shows:** what is left of [X960](X960-two-empty-disks-and-an-old-one.md)'s wrong answer. The stale site answers unflagged if no store that knows better answers within 2 s,
  or if none of the three disks is empty, since the stores are then not asked.
  Nor do they stop release 0.1.0's witness, on an old disk, from voting with a site that ran on. The newer files are kept once their stores return.
- **Cause:** with those stores silent, all that the voters can see is the same as after a site's destruction and a restart, which must not need an operator.
- **Tried, and not kept:**
  - Waiting until a store at each site has answered. The test then passes. But after a power cut with one empty disk and one site's stores dead, real processes stayed
    read-only until those stores were started, 15 s later, while the status said that writes would resume by themselves. Without it they had a primary, and offered `twinfs mode single-site`.
    One new, empty store would also end the wait.
  - Asking the stores though no disk is empty (in the simulation only). Three old disks then elect nobody, and a plain power cut still recovers. The test, whose stores are silent, still fails.
    It was not run on real processes. Any one store that lies could then keep the grid from starting after a power cut.
- **Fix:** both, and more: [the stores remember the membership](../135-the-stores-remember.md). Voters that have only one another's word wait for over half of the stores at each listed site, whether or not a disk is empty.
- **Cost:** a grid that restarts with most of a site's stores dead waits for them, or for an operator. The status names them.
- **Tests:** `TestX1000...` in `internal/testing/sim` and `test`.
