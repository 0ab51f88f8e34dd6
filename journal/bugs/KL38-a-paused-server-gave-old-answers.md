# KL38. A server that woke from a hidden pause gave old answers, unflagged

- **Found by** a review of the documented limits.
- **Showed:** with a clock patched to hide a stop, a follower that had been dropped answered as if it were current.
- **Cause:** a lease was timed only by its holder's clock.
- **Fix:** a client's clock, or a peer's, must agree first. [387](../387-hidden-pauses.md) says what that leaves.
- **Test:** `TestKL38AServerThatWakesFromAHiddenPauseAnswersNothingUnderItsOldLease`.
- **Cost:** a round trip to the server's neighbour for a client's first request, and one a minute after that. It begins when the upgrade is finished.
- **Followed by:** [X3631](X3631-servers-that-are-paused-together-vouch-for-each-other.md).
