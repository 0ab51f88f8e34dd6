# 418. Delay that is no queue

*2027-01-09.*

**Problem.** The pacer takes all delay beyond the least for its own queue. A longer route, or a router that waits for a processor, held it at its floor ([X1745](bugs/X1745-one-sites-large-transfers-stood-still.md), [KJ47](bugs/KJ47-a-longer-route-passed-for-a-queue.md)).

**Chosen.** After a second at the floor, senders pause for twice the delay. If three quarters of it stay, it is not theirs, and it is excused. The trial is repeated every 5 s, and the excuse never exceeds the longest delay of the last second.
The delay could still be the journal's queue, so meanwhile paced traffic gets at most half of what the link has lately carried, or 16 MB/s if that is more.

**What failed,** in the governor's model:
- Excusing whatever delay was left after the pause. On a link of 2 Mbit/s, half of it the journal's, our own queue had not drained, and it grew to 1.09 s.
- Taking the ceiling from the governor's peak. That is cut along with the guess, so transfers got 10 to 13% of the link.

**Not built.** A higher floor would undo [X3301](bugs/X3301-slowed-link-stays-flooded.md).

**Limit.** Over 0.5 s is never excused. If it were a queue, ours on top of it would endanger the lease. A steady delay of that size still becomes the base within 10 s.
