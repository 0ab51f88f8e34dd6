# 513. Catching up among noise

*2027-01-10.*

**Problem.** On separate machines, a site caught up at a sixth of its idle rate, though live saves were no slower for it ([311](311-a-crowd-on-separate-machines.md)).
The throttle took changes for slow beside the best of its rests. If a period's mean varies by a third, the best is so low that most periods seem slow, and each such rest could only lower it.

**Chosen.** It goes by the middle of the five periods in which it learns, and allows for how far the quickest was below that. Later rests teach it nothing.

In the throttle's model, with changes of 70 ms that vary by 35%, and harm only beyond 4,000 blobs, over 50 seeds:

| | share of the harmless rate | changes took, ms |
|---|--:|--:|
| before | 1% | 70 |
| after | 63% | 80 |

## On one machine it gains nothing

`twinfs-test bench catchup --files 50000 --size 16KiB --workers 512 --live-size 16KiB --live-mbit 200`, which is 1,500 saves a second, on 32 cores with disks in memory. Three runs of each build, in turn. Every byte was read back.

| | before | after | goal |
|---|---|---|---|
| files a second, idle | not run | 41,440, 39,880, 41,850 | |
| ... under the live load | 13,150, 17,620, 15,980 | 17,330, 17,240, 17,170 | half of the idle |
| live p99 beforehand, ms | 223, 33, 33 | 31, 33, 32 | |
| ... in the catch-up | 131, 56, 54 | 55, 58, 56 | 1.5 times that |

The first run from before was on a noisy host. **Both goals are missed:** the rate is 42% of the idle one, and p99 is 1.75 times. The gain among noise is shown only by the model.

**What stands in the way.** The median save went from 27 ms to 34, which is all that the throttle allows. So here the two goals pull against each other, and no margin meets both: a narrower one would mend p99 and [X3956](bugs/X3956-a-catch-up-slows-saves-on-full-processors.md), at a lower rate.
Repair must cost live saves less for each file. By the code it enters 256 copies in one transaction, behind which saves wait; that was not profiled.
These catch-ups last 3 s, of which the throttle spends 0.5 s learning, so a longer one should come nearer to half.
