# X1000. Old disks let a stale site take over if no store objects (open)

- **Found by** X960's fixer, by reading.
- **Shows:** what is left of [X960](X960-two-empty-disks-and-an-old-one.md)'s wrong answer. The stale site answers unflagged if no store that knows better answers within 2 s,
  or if none of the three disks is empty, since the stores are then not asked.
  Nor do they stop release 0.1.0's witness, on an old disk, from voting with a site that ran on. The newer files are kept once their stores return.
- **Cause:** with those stores silent, all that the voters can see is the same as after a site's destruction and a restart, which must not need an operator.
- **Left to try:** asking the stores after every power cut. One store could then keep the grid from starting. Waiting for silent stores would let a dead site do so.
- **Test:** `TestX1000...` in `internal/testing/sim`, expected to fail.
