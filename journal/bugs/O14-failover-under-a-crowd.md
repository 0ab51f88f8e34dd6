# O14. One failover under a caching crowd causes more (open)

**Found by** the review of 0f0cbb5.

**Shows.** With 990 clients that each cache 1,024 directories, and servers with a quarter of a processor, one kill moves the epoch on about ten times.

**Cause.** Each new epoch empties every cache, and the refill shares Go's run queue with the voter.

**Not tried yet.** Admit lease requests and listings by how late the voter's tick is, and have clients wait a random while before they ask for callbacks again.
Judging either needs eight idle cores. [O6's fix](O6-waits-add-up.md) may help, and was not measured here.

**Test.** `TestO14OneFailoverUnderACrowdCausesNoOther`, marked as a known bug.
