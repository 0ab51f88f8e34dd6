# 524. Small saves: the table, and what stands in the way

**The number is still missed.** No rate that was tried, from 6,000 a second up, held a p99 of 27 ms for 20 s. One mount is twice as fast, and the whole lab only a little faster.

## The method

`twinfs up` ran on 32 virtual cores, with a new grid for each case. 1,024 callers saved files of the census's sizes, up to 64 KiB, in 64 directories, through two mounts at each site, as root. At a rate, a file's time runs from when it fell due.
One file in 101 was read back through other mounts. The builds ran in turn, three times. *Before* is 2c4be99c. *After* has [520](520-a-mount-on-many-cores.md), [521](521-the-sequencer-fetches-ahead.md) and [523](523-stores-under-many-small-puts.md), and all else that had changed by then.
**The host stole up to a quarter of the processors' time,** so each figure has its stolen seconds in brackets. All callers end together, so there is no tail of machines.

| | before | after | goal |
|---|---|---|--:|
| one mount, 256 callers, flat out for 3 s | 3,197 (0); 3,259 (1); 3,449 (1) | **5,381 (19); 6,941 (5); 7,640 (1)** | |
| flat out, own directories | 5,549 (25); 9,663 (6); 10,584 (3) | 7,925 (26); 11,398 (10); 10,546 (19) | 28,000 |
| ... shared | 5,744 (26); 8,495 (8); 9,207 (2) | 6,637 (24); 9,756 (4); 10,087 (2) | 20,000 |
| p99, ms, at 6,000 a second for 20 s | 996 (158); 43 (62); 42 (52) | 43 (29); 195 (123); 37 (71) | 27 |
| ... in its first eighth of a second; its second | 313, 169, 187; 284, 102, 137 | 83, 146, 122; 26, 119, 40 | |
| at 8,000 for 20 s, with the data in memory | 110 (82); 263 (35); 513 (88) | 66 (81); 39 (15); **27.8** (4) | 27 |
| at 3,000 for 8 s, shared | 223 (27); 76 (47); 73 (42) | 47 (4); 69 (56); 50 (0) | 36 |
| a mount's µs for a save, at 8,000 | 1,095; 1,107; 1,095 | 1,104; 1,051; 1,009 | 350 |
| ... at 3,000, shared | 1,405; 1,426; 1,290 | **1,634; 1,852; 1,524** | |

The last row is a loss of a fifth. More processors, and trying for a latch, would both cause that, but it was not traced.

With nine look-ups after each save, `BenchmarkThePrimary -reads 9` made 246,000, 247,000 and 318,000 operations a second, for a goal of 500,000. The clients and all four servers shared the machine. The sequencer was two thirds busy, and what stopped it was not found.

`figures site-dies-flat-out` ran once, on four cores. All 60,074 files were read back. One case's longest close took 2.9 s, which breaks the check's limit of 2.5, [as it did before](253-where-a-save-goes.md) on four cores.

## Where a save's time goes

This is the calmest run at 8,000 a second, in which p50 was 16.2 ms. The limit is the link's 9.

| µs a save | mounts | the program | primary | followers | link | stores | all |
|---|--:|--:|--:|--:|--:|--:|--:|
| | 1,009 | 424 | 402 | 300 | 113 | 101 | 2,349 |

In a like run, the commit took 12.5 ms, the mount and the sequencer 1.3, and the kernel's requests and the program the other 2.5. On the shared disk a sync adds 0.8 to 2.7 ms, and a commit waits for the slowest of four.

## What stands in the way

- **The processors.** A save takes 2,000 µs flat out, so 32 cores would be full at 16,000 a second, which is the goal for the number. The lab stops at 11,000 to 12,000, with 23 at work.
- **Three fifths of that is thirteen requests from the kernel.** Waking their callers alone is 18 to 27% of a mount's time, and reading `/proc` 16%. Five are the kernel's own checks of permissions, which a centre's mount lacks.
  With `--default-permissions=false`, in one calm run of 4 s at 8,000, a mount took 749 µs and the program 328. p99 was 66 ms in the first eighth of a second, and 20 to 24 after it.
- **The start is shorter, and not cured.** It lasts an eighth to a quarter of a second, which is about the 1% that a run of 20 s allows. In the run of 27.8 ms, every second after the first had 22 to 24. What is left of it was not traced.
- **One stall costs many seconds.** After one of 378 ms, in the run of 195, admission control sent saves to the stores until the end, and p99 stayed at 43 to 94. By its rules, a rate that has been cut recovers by 4% a second.
  That suits a slow disk. Undoing a first cut after a second would suit a hiccup too, and was not built.

No run was made on separate machines, or among 100 million files.
