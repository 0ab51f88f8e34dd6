# 601. Some rows again, on 32 idle cores

*2027-01-10.*

Several figures had been taken on four busy cores, or for many changes at once. These builds ran in turn, with disks in memory.

## The share of inline saves, by itself

[624](624-small-saves-the-rows.md) suspected [6521e344](622-a-jobs-first-wave.md) of a worse tail. This is its `shared` phase, for that commit and its parent. A first pair of runs is left out, as the host stole a third of the parent's time.

| | parent | with the share |
|---|--:|--:|
| MiB saved in 3 s | 379, 388, 386, 399 | 390, 382, 381, 383 |
| the longest save, ms | 260, 253, 231, 168 | 240, 341, 464, 644 |
| cores that a store used | 0.19 | 0.28 |

So the suspicion was right. The two worst runs also waited for permits to cross the link, which inline saves do not need. The change stays, since [on 41 machines](680-where-the-time-goes-in-0.5.0.md) a job's first second now saves two to three times as many files. That run had other changes too.

## Tools

`test/hpc/measure.py` ran 0.4.0 and 22fac3f8. The host stole less and less, from 15% of the time in the first run to almost none in the last, which favours the later build a little.

| | 0.4.0 | now | goal |
|---|--:|--:|--:|
| 24 mounts fill one directory, files a second | 1,038; 2,569; 2,888 | 3,034; 4,728; 5,554 | 10,000 |
| ... with a rename | 329; 426; 462 | 736; 815; 1,099 | 4,000 |
| HDF5 on eight mounts, s: write | 9.8, 7.2, 7.2 | 8.4, 5.0, 3.5 | 3 |
| ... read | 8.9, 7.8, 7.1 | 4.6, 3.1, 3.1 | 2 |

All four are missed. In the plain row the servers counted a look-up, a create and a save for each file, so each of 768 writers waits for two commits. The mounts had given up their holds.
The renames are near [the floor of 1,400](651-tools-and-centres-the-table.md) that the kernel's lock sets.

## Centres

`test/measure/centre.sh relay rights` ran 8c14c4fe and 22fac3f8.

| | before | now | goal |
|---|--:|--:|--:|
| 100,000 files, a second: a first share | 13,400; 13,700; 15,400 | 15,000; 14,700; 14,600 | 10,000 |
| ... a second | 6,100; 6,200; 7,200 | 14,600; 14,600; 14,400 | 10,000 |
| ... removing one | 9,900; 9,600; 10,500 | 17,800; 15,900; 16,500 | 10,000 |
| a relay's s a GB: from memory | 1.62, 1.27, 1.44 | **1.34, 1.29, 1.31** | 0.9 |
| ... from its disk | 1.85, 1.56, 1.72 | **1.60, 1.81, 1.64** | 0.9 |
| ... a first fetch of 400 MiB | 11.4, 4.7, 4.8 | 3.9, 3.9, 3.9 | |
| ... of 3,000 MiB | 7.5, 4.0, 4.2 | 6.9, 7.6, 6.8 | |

Sharing meets its goal. A relay does not with 32 cores, though [it did with fewer](561-a-data-set-at-the-centre.md). **The large first fetch looks dearer than before,** where four cores showed a gain. That was not traced.
