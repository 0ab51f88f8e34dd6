# X536. A command that is frozen just after its first open loses the file early (open)

**Shows.** `twinfs cat` of a large file is stopped just after its first byte, and the file is deleted. Two minutes later it resumes, and is told that the file no longer exists. An open file should last ten.

**Cause.** Opens are reported every 2 s. A client that has no session yet, or last reported nothing as open, is not waited for. A mount always reports its root.

**Considered.** Waiting for every silent session would let each killed command hold up all freeing for ten minutes, and misses a client with no session.
Reporting before a first open returns would close it, for a commit at the start of each command, and needs a way round at a cut-off site. Neither was built.

**Test.** `TestX536ARemovedFileWaitsForAClientThatWasPausedJustAfterItsFirstOpen`, expected to fail.

**Found by** a tester of the core.
