# O12. A site's return made a slow but working grid read-only

**Found by** the review of 0f0cbb5.

**Showed.** With a second for each sync at the lease holder, nearly every change gave `EROFS` from when the other site came back.

**Cause.** The membership was saved under the lock that gossip needs, so the primary fell silent and lost its lease. The two servers then outbid each other for ever.

**Fix.** The log is saved in the background (`membership/save.go`). Only Raft's messages wait for it, and the voter speaks of its log as last saved. Gossip says that a voter
is saving, and the elections' timers stand still meanwhile. After 8 s in one write a voter falls silent, as it used to at once.

**Tests.** `TestO12...`, in `test` and `internal/testing/sim`. The simulation's writes of the membership now take time in bad weather, and can be lost to a crash.

**Cost.** A new field, `Gossip.saving`. A candidate whose disk hangs for good in the middle of its election delays the next by up to 10 s, where it was 1.6 s.
