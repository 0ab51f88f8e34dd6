# X4531. A grid that is starved throughout keeps losing its lease

- **Found by:** `.ci/hunt`, once in 130 jobs. The grid was a race build, on eight cores with about 200 threads waiting to run.
- **Showed:** the primary lost its lease four times in two minutes, and an election took 2 to 3 s. Three of those came before the test had sent anything. Nothing was lost or wrong.
- **Cause:** by the logs, renewals took longer than the lease's 1.6 s, since every voter waited for a processor. [X4483](X4483-a-starved-site-loses-the-lease-as-the-other-fails.md) may be the same.
- **Open.** A lease cannot outlast pauses longer than itself, and a longer one slows every failover.
- **Test:** `TestX4531...` in `internal/testing/sim`. All five take turns, with stops of 1.5 s and runs of 0.1, and nothing is saved in 40 s. With stops of 1.2 s saves go on. The epoch does not change there, as it did in the hunt.
