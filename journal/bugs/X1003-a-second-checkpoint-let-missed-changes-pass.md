# X1003. A second checkpoint let a site's missed changes pass to the neighbour

- **Found by** a developer, who ran [X250](X250-missed-changes-without-a-checkpoint.md)'s test with seed 18.
- **Showed:** as X250, in the simulation. A server restarted just after it began to catch up, heard the primary once more, and was cut off with nothing newly marked as committed.
- **Cause:** it kept a second checkpoint, which had the missed changes. X250's fix went by the newest.
- **Fix:** every checkpoint since which nothing has been committed bounds what is offered (`Replica.offerTail`).
- **Test:** `TestX1003...` in `internal/testing/sim`. It and X250's pass with 150 seeds. The `EIO` itself was not reproduced.
- **Cost:** X250's, which a second contact with the primary no longer ends unless it brings a commit.
