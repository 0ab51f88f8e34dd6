# 282. Five failing seeds

*2027-01-08.*

About one new seed in 60 of [the whole-grid simulation](098-deterministic-simulation.md) failed, and CI runs some 70. No two of these had the same cause.

| bug | what was wrong | how it was shown |
|---|---|---|
| [X2170](bugs/X2170-a-new-grant-was-called-expired.md) | the client's error | by reading, and then on a small grid |
| [X2171](bugs/X2171-a-full-server-got-a-read-lease.md) | a read lease | the seed passes with only the fix |
| [X2172](bugs/X2172-outages-made-a-store-look-slow.md) | the wait for a dead store | by reading alone |
| [X2173](bugs/X2173-a-read-waited-two-minutes-for-a-cut-store.md) | the wait for a store behind a cut | the seed passes with the store client's fixes |
| [X2174](bugs/X2174-a-flagged-read-caught-up.md) | the judge | in a debugger |

A build whose source is gone can still be questioned. Run it under Delve with `-child -seed N`, in an empty folder and with the environment that `twinfs-sim` gives a child. It fails in the same way, and the judge's record can be printed.

Too few seeds were run afterwards to give a new rate.
