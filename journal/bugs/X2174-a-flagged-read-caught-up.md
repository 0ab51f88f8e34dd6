# X2174. The checker did not know that a save can reach a flagged reader late

- **Found by** the whole-grid simulation, in `link-flaps`: a flagged read gave all of one save and then the end of a longer one.
- **Cause,** from the judge's record in a debugger: the first `read` gave the whole of a 144-byte save. A second, at the end of the file, brought the reader up to date, as docs/posix.md says. It got the rest of a 4,096-byte save that the other site
  had confirmed alone, 146 ms before the open. Each call's bytes were of one save. [The judge allowed that](X1600-the-checker-took-two-reads-for-one.md) only if a save overlapped the read in time, but at a stale site a save happens when it arrives.
- **Fix,** in the judge: a flagged read's later calls may also show saves that it was not owed, unless they ended before the first call's save began. First calls, and reads with no flag, are judged as before.
- **Tests:** four rows of the judge's table, three of which must still fail.
