# 650. Three gains that weakened a promise

*2027-01-10.*

**Problem.** Entries [541](541-outside-the-kernels-locks.md) to [543](543-spare-shared-locks.md) each bought speed with a case in which 0.4.0 did better. One gap is now closed, and two gains are undone.
Figures are by `test/hpc/measure.py`, as in [540](540-tools-wait-only-for-their-commits.md). Options that are not in bold were only reasoned.

## A waiter that freezes
A request that the primary kept could be granted 200 ms after its mount had frozen, and the lock then stood for 30 s.

| option | |
|---|---|
| Grant it on a short lease, until the client confirms. | The program must not be told before the primary has that word, so it costs the same trip. And a failover would forget which grants were unconfirmed. |
| **Never grant a kept request. Tell its client that its turn has come.** | The answer waits for no commit, and the place is kept for 500 ms. Only a fresh request is granted, as in 0.4.0. The rule against an unlock overtaking a kept request could go too. |

With real processes, a waiter that was frozen before the unlock held the next up for 0.5 s.

| | granted with the unlock | summoned | goal |
|---|--:|--:|--:|
| PyTorch's rendezvous | 3.4 s | 4.0; 4.2 s | 5 s |
| 48 processes under one `flock`: longest wait | 1.9; 2.3 s | 2.4 s | 3 s |
| ... turns a second | 28; 23 | 22 | |

## Spare shared locks
A mount that died just after an unlock held writers up for 30 s. If a lock is taken with no message, the primary cannot tell a silent mount that has it from one that has not ([286](286-cached-reads-and-blankets-are-undone.md)).

| option | |
|---|---|
| Make the spare a short lease. | A program that then takes its lock from the spare believes in it, and a mount that is frozen for 2 s loses it. That trades a wait for two holders. |
| Send the unlock, and do not wait for it. | The same gap, for half a trip, and a query still takes two commits. |
| **Undo it,** and keep [the patch](patches/543-spare-shared-locks.patch). | A mount that was frozen as its unlock returned held a writer up for 0.03 s. |

100 queries take 6.7 s again, which is their 404 commits. **In an [immutable tree](550-immutable-trees.md) they take 0.08 s,** since nobody can write there. The goal was 0.5 s.

## The order of `inotify`
A rename is committed in its second walk, and shown to the kernel later. A call with a bare name reaches the mount only under the directory's lock, which the rename needs.
It can be sent round once, but then takes the lock again before a woken waiter runs. It must then go ahead, or fail.

| option | |
|---|---|
| Make no second walk where there is a watch. | The kernel tells the mount of none, and a watch on `.` sends no request at all. |
| Make none where a bare name is possible. | Any directory that was ever entered or opened may still be held, so one `ls` would end the gain. |
| Answer the later call as if it had come first. | Another machine may have seen the rename, and told its caller. |
| Commit only an intention, which holds both names, and let the kernel's order decide whether it stands. | It looks exact, and is the way forward. It needs a stored format, and a rule for the intentions of a mount that dies. |
| **Undo it,** and keep [the patch](patches/541-second-walks.patch), which applies to 21e2a8f8. | Early look-ups stay. |

| files a second | at first | second walks | now | goal |
|---|--:|--:|--:|--:|
| 32 publish in a shared directory | 20 | 408 | 55 | 280 |
| ... from `tmp/` | 47 | 560 | 60 | 470 |
| ... each within its own directory | 344 | 612 | 547 | |
| 16 delete in one directory: on one mount; on two | 36; 68 | 585; 601 | 60; 116 | 500 |

These are at the kernel's floor: one commit of 17 ms under the lock is 59 a second for each mount.

## The time of a write
[X4508](bugs/X4508-a-write-has-the-time-of-its-save.md) made `mtime` that of the write. So a scan by `find -newer` on another machine can pass an unsaved write, and miss it the next time too.
**That stays.** 0.4.0 did not promise such a scan, and failed it in the same way after any `stat` on the writer's machine. It also put files in the wrong order, with no fault and on one machine.
The case is more common now, though. A scan by `ctime`, as `tar` makes, is as it was. The manual keeps its advice to overlap scans, which held for 0.4.0 as well.
