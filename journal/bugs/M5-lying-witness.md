# M5. One lie from the witness stopped the grid for good

**Found by** the review of 0f0cbb5.

**Showed.** After the witness had told of the last term, every server crashed at each election. After a conflict through the last epoch, no promotion could end it.

**Cause.** Terms, epochs and conflicts were taken from any voter unchecked, saved and passed on, and then wrapped round.

**Fix.** A server ignores a witness that would raise one of them beyond a ceiling, far short of wrapping (`membership/witness.go`). The ceiling does not bind the servers,
so they can go on from a lie that is just under it. Of Raft's messages the witness may send only answers.

**Test.** `TestM5OneLieOfTheWitnessDoesNotStopTheGridForGood`.

**Cost.** None. A witness can still forge a conflict or a membership within the bounds, as `docs/security.md` says: only memberships signed by their proposers would prevent that.
