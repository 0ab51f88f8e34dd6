# 417. Repair rests

*2027-01-09.*

**Problem.** A catch-up of small files starved live saves ([KJ49](bugs/KJ49-a-catch-up-starved-live-saves.md)). A log of the throttle showed why. Changes took the primary 14 ms with no repair, and 24 with it.
The throttle had learned its best time, 18 to 22 ms, after repair began, and so saw nothing wrong.

**Chosen.** The best time is learned only while no batch begins: for 0.5 s, when the sites change and every 20 s. If changes are slow at an allowance of one batch, repair rests for up to three periods in four.
The best of a few periods is also less of a fluke than the best of 1,200, which [311](311-a-crowd-on-separate-machines.md) suspected of holding repair to one batch. That half has run only in the throttle's model.

**Not built.** Keeping the best time from before the outage does nothing for a new primary. Comparing each rest with the work before it would take a backlog that outlasts the rest for a sign that repair is harmless.

## Runs
`twinfs-test bench catchup --size 4KiB --live-size 4KiB --live-mbit N`, with 30,000 or 40,000 files. The grid and the load shared four cores of a busy machine.

| build | saves offered a second | p99 beforehand, ms | p99 in the catch-up, ms | files copied a second |
|---|--:|--:|--:|--:|
| before | 610 | 116 | 178 | 4,792 |
| before | 915 | 90 | 1,212 | 6,201 |
| before | 1,500, which is too many | 2,225 | 6,799 | 3,575 |
| after | 915 | 554 | 182 | 5,733 |
| after, on cores that simulations shared too | 915, which was then too many | 2,266 | 3,594 | 3,384 |
| before, likewise | 730 | 120 | 1,282 | 3,670 |
| after, likewise | 730 | 283 | 1,011 | 3,255 |

Each row is one run. In the catch-up, saves kept 56, 75 and 76% of their rate in the three runs from before in which they fell behind. In the three after, they kept 98, 85 and 84%.

**Left.** Repair may still make changes a third slower. So saves that by themselves all but fill the processors fall behind, and their p99 then grows for as long as the catch-up lasts.
