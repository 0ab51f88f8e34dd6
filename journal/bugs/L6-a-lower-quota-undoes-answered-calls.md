# L6. Lowering a quota undid calls that had been written behind

- **Found by** the review of 0f0cbb5.
- **Showed.** An administrator lowered a runaway job's limit on files. The job got `EIO`, and a few calls that had succeeded were undone.
- **Cause.** A delegation rests on callbacks on the quotas and on its user's account. The cache gave those back at once, so the new limit came before the delegation's queue.
- **Fix.** Such a callback ends at once in the client, but the primary is told only when the claims on it have been released, which is after they have drained. The primary allows for the holder's backlog meanwhile.
- **Test.** `TestL6LoweringAQuotaLosesNothingThatWasAnswered`.
- **Cost.** A change to a quota or an account waits for such mounts to drain, for 5 s at most. A longer backlog can still be refused.
