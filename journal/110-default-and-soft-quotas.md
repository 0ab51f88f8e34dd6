# 110. Default and soft quotas

*2027-01-05.*

**Problem.** With 40,000 users, a limit had to be set for each, and a newcomer had none. And a hard limit kills a job at its last checkpoint, where sites would rather give a week's notice.
The options were reasoned; only the one that we took was measured.

**Defaults.** Copying them into each account as it is made costs a save nothing, but a change then rewrites 40,000 keys, and cannot tell a copy from a choice. So they are read: one more key for the user and one
for the group in each change that alters usage. Both stay in the row cache, present or not: `BenchmarkCreateAndSave` took 21.8-25.4 µs before and 21.7-25.8 µs after.
An account must then tell "not set" from "none", which is stored as -1.

A user who is given 10 TiB should not be held to a default soft limit of 1 TiB, so a hard limit of one's own drops that. The other way round, the default hard limit stays: setting a soft limit must not lift it.

**The grace time** starts in the transaction that passes the limit, and is stored with the usage, so a failover cannot lose it and nothing has to sweep. As in Linux, lowering a default starts nobody's
time until their next change. We store when it started and not when it ends, so that an administrator can extend it by setting a longer one. It goes by the primary's time of day: a clock that jumps
refuses early or late, and destroys nothing.

**Write-behind** has already told the program that its files exist, so a grace time must not run out between that and the commit. Letting such changes ignore soft limits would let a hostile mount do so for ever.
Instead a mount writes behind only while it is a window short of the soft limit on files too.
