# X4483. A starved site loses the lease as the other site's disks fail

- **Found by:** the table of faults, once, on two cores that other work kept full. That share of the table took 606 s, where the others took 90 to 240.
- **Showed:** Southmere's disks failed. For about 10 s no server at Northgate held the lease, and 25 calls got `EIO`, `EROFS` or a flagged answer. Nothing was lost or wrong.
- **Cause:** not traced. The logs of those seconds were not kept. It may be [X3556](X3556-a-failover-under-a-great-crowd.md)'s starved servers, with no crowd.
- **Forced** in the simulation of the protocols. The two servers that are left and the witness take turns, with stops of 0.9 s and runs of 0.1. The dead site was not dropped in 50 s. With stops of 0.5 s that took 5.7 s, and with 0.7 s it happened in one seed of three.
  The drop needs all three to hear one another within a lease, and the waits at a round trip's two ends add up. That is the likely cause, and it is not known that CI's failure had the same.
- **Open.** A longer lease would slow every failover.
- **Test:** `TestX4483...` in `internal/testing/sim`.
