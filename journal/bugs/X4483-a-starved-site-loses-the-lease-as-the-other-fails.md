# X4483. A starved site loses the lease as the other site's disks fail

- **Found by:** the table of faults, once, on two cores that other work kept full. That share of the table took 606 s, where the others took 90 to 240.
- **Showed:** Southmere's disks failed. For about 10 s no server at Northgate held the lease, and 25 calls got `EIO`, `EROFS` or a flagged answer. Nothing was lost or wrong.
- **Cause:** not traced. The logs of those seconds were not kept. It may be [X3556](X3556-a-failover-under-a-great-crowd.md)'s starved servers, with no crowd.
- **Open.**
- **Test:** none of its own.
