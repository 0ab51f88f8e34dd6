# X153: one chosen number ends the numbering of accounts

- **Found by** a tester of the first fixes.
- **Showed:** after `user add --uid 4294967294`, no user or group could be given a number automatically.
- **Cause:** the counter jumps past a chosen number, so that none is given out twice, and had none left.
- **Fix:** a number over 4,000,000,000 cannot be chosen ahead of the counter. Leaving the counter behind was rejected: it could later give out the number of a removed user.
- **Test:** `TestX153AChosenNumberLeavesOthersToGiveOut`.
- **Cost:** those numbers are refused. A grid whose counter is spent already must go on choosing its numbers.
