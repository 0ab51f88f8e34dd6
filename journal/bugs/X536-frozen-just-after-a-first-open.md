# X536. A command that was frozen just after its first open lost the file early

**Showed.** `twinfs cat` of a large file is stopped just after its first byte, and the file is deleted. Two minutes later it resumes, and is told that the file no longer exists. An open file should last ten.

**Cause.** Opens are reported every 2 s. A client that has no session yet, or last reported nothing as open, is not waited for. A mount always reports its root.

**Fix.** Such a client reports before an open for reading returns (`Router.AnnounceOpen`), unless the layout has all the file's bytes. It waits a second at most, and not again until a report has got through.
`twinfs cat` ends its session before it dies of `SIGPIPE`, or each `| head` would hold up freeing.

**Cost.** A command that reads a file from the stores takes two more commits and a round trip to the primary. A gateway that has had nothing open for 2 s takes the round trip.
One that is killed, or a Go program that does not close its client, holds up freeing for ten minutes from its first open, and not from 2 s later.

**Left.** A client that cannot reach the primary in that second, which is [X402](X402-opened-after-losing-the-primary.md).

**Tests.** `TestX536...` in `files`, `metaclient` and `sessions`. The last had asked the primary to wait for a session that reported nothing, which misses a client with none. It now makes the report that the open does.
The case above was run again by hand: it failed without the fix, and passed with it.

**Found by** a tester of the core.
