# X420. A witness whose disk hung let a drop begin that could not be decided

**Showed.** The witness's disk hung, and the far site was paused for two seconds. From then on the status said single-site, though all four servers were sound,
and the death of any one of them stopped all writes, until the witness's disk came back.

**Cause.** Since [X70](X70-witness-down-through-a-rejoin.md), a site's drop that is in the log can be decided only with the witness, so it enters the log only once the witness has answered.
But a pre-vote counted as that answer, and it needs no disk. The far site woke, and its vote elected the proposer.

**Fix.** Only an answer that waited for the witness's disk counts: a vote, or an acknowledgement.

**Test.** `TestX420ASiteIsNotDroppedOnTheWordOfAWitnessWhoseDiskHangs`.

**Cost.** None. A witness that fails in the round trip between its vote and its acknowledgement still counts as having failed while the grid was single-site.

**Found by** a tester of X70's fix.
