# X800: two forced promotions reached the same epoch

- **Found by** [X740](X740-promotion-after-backups-undid-a-rejoin.md)'s fixer, by following a lead from [X553](X553-an-fsync-vouches-for-what-was-given-up.md).
- **Showed:** one site was promoted, and died. The witness lost its disk, and the other site was promoted. Both began epoch 2000, so a mount saw no leap,
  and its `fsync` vouched for what had been given up. Both could also give out the same sessions, inodes and generations.
- **Cause:** the epoch and the jump in those numbers came only from what the voters remembered.
- **Fix:** a forced epoch is at least the time in milliseconds, as a restore's is. The jump grows with that time, and starts again every 18 hours, to spare the range.
  Promotions that are remembered are counted in the membership's lineage, and passed whatever the time.
- **Tests:** `TestX800...`, in `internal/testing/sim`, `internal/meta/namespace` and `test`.
- **Cost:** epochs have 13 digits after a promotion. Each uses up to an 8,000th of the sessions' numbers.
- **Not covered:** a clock that has gone back to before the forgotten promotion. And the two jumps meet about once in 65,000 times, or more often if the
  forgotten history had tens of thousands of sessions. Users' numbers are only one apart for each second between the two, so [X403](X403-user-numbers-by-chance.md) applies.
