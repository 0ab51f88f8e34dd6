# X121. Reads waited 38 s for a commit that needed a dead server

**Found by** a tester of the first fixes.

**Showed.** The witness and the far site's last server in sync were dead, and its neighbour's vote kept the lease alive. The primary stayed current, so reads that depended on a pending change waited, as in M2.

**Cause.** The fix for O1 gives a follower longer if it has synced all that has reached it. A dead one looks just so. And the limit allowed time for a drop that could not be made.

**Fix.** A primary that cannot drop what it is waiting for is stuck after 3.5 s, as a sole site's is (`isStuck`).

**Test.** `TestX121ReadsDoNotWaitForACommitThatNeedsADeadServer`.

**Cost.** In that state reads are flagged sooner. Changes were being refused already.
