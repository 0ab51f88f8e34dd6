# X3556. A failover under a great crowd causes others

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** with 990 clients, and servers that have a tenth of a processor each, one kill took the epoch from 1 to 5. Of 42 saves 41 failed, the first with `EROFS`, and one took 28 s. The machine was at a load of 300.
- **Cause:** every client fills its cache again, and a starved primary loses its lease ([217](../217-load-never-moves-the-lease.md), [311](../311-a-crowd-on-separate-machines.md)).
- **Open.** Those entries have what was tried. [Four more attempts](../419-a-sluice-before-grpc.md) kept the lease, but failed saves or starved reads. [Caches now outlive a failover](../511-caches-outlive-a-failover.md), which leaves a pause of about 3 s where the servers have their processors.
- **Test:** `TestX3556...` in `test`.
