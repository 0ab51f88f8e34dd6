# 253. Where a save's processor time and its tail go

*2027-01-08.* The goals are 30,000 small files a second with p99 within 27 ms, and 45,000 flat out. **Both are missed,** and this says by how much and why.

All runs had 32 virtual cores, 1,024 writers, two mounts at each site and census sizes, and read every file back. [The script](patches/253-budget.py) ran each case for 2 to 4 s, on 5784bb3e's servers.
In most runs the host was contended: the processors waited for about as long as they ran, and flat out gave anything from 1,900 to 14,000 a second. Figures are of single runs, and from calm ones unless they say otherwise.

## The budget

| µs a file | primary | three followers | stores | link | mounts | program | all |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3,000 a second | 682 | 721 | 144 | 275 | 694 | 362 | 2,878 |
| 6,000 | 488 | 391 | 477 | 185 | 690 | 349 | 2,580 |
| 10,000 | 385 | 246 | 325 | 118 | 667 | 329 | 2,070 |
| flat out (14,004), data in memory, contended | 293 | 195 | 202 | 57 | 587 | 298 | 1,632 |
| flat out (12,710), `inline_bytes=0`, contended | 201 | 145 | 294 | 65 | 623 | 307 | 1,635 |
| goal | 110 | 75 | 90 | 20 | 380 for both | | 675 |

- At 1,630 µs, 32 cores are full at 19,600 a second. With servers that cost nothing, the mounts and the program would fill them at 36,000.
- A record costs much the same however little it holds, and there are about a thousand a second. That is why the first row is so dear.
- **Bundles were dear because they were not bundles.** At 6,000 a second a far mount makes 1.5 puts a millisecond, and each message costs two stores a sync and a dozen wake-ups. Half of the stores' time was the kernel's. In a profile on four cores, syncs took 11%, Go's scheduler and monitor 19%, the index 4.5% and SHA-256 2%. So one receipt or index key for many files would gain little.

## The tail

| p50; p90; p99, ms | 3,000 a second | 6,000 | 10,000 |
|---|---|---|---|
| as it was | 14; 16; 29 | 18; 22; 36 | 20; 25; 84 |
| `GOMAXPROCS=6` everywhere, two runs | 16; 18; 29 and 14; 16; 29 | 18; 22; 47 and 17; 21; 36 | 21; 30; 104 and 21; 29; 78 |
| ... and the data in memory | 14; 16; 26 | 15; 18; 31 | 17; 23; 76 |

- From 6,000 on, the far mounts sent bundles, and those saves waited 3.6 ms for the stores. [Journal 254](254-the-servers-share-of-a-save.md) changes that.
- **A short run's p99 is its start.** With that change, 7,000 a second had a p99 of 53 and 41 ms over 3 s, and of 26 and 25 without the first second. At 12,000 it was 114, and 37.
- Part of the start is known: until a directory's hold has come, each file there takes two trips, and a mount begins on one processor. The rest is not explained.

**Wrong guesses.**
- That the rule for a mount's processors sets p99. A fixed six shortened the slowest saves as the mounts saw them, and left the program's p99 as it was.
- That the first touch of the cache of rows slows a new grid. The lab's is only 64 MiB.
- That a far mount's first look-ups cross the link. They did in a rehearsal with a round trip of 100 ms, but that is just when a client takes the primary for slow, and waits for it.

## A site dies at the full rate

`twinfs-test figures site-dies-flat-out` wipes a site's servers halfway through 8 s of saves. No call failed and every file was read back, in each run.

| longest close, ms (files) | primary's site: own directories | shared | other site: own | shared |
|---|---|---|---|---|
| 32 calm cores | 2,080 (81,364) | 2,041 (69,039) | 1,744 (94,887) | 1,853 (73,366) |
| four cores of an overloaded machine | **2,829** (11,523), **3,206** (8,843) | **2,502** (9,037) | **2,901** (9,465) | 2,247 (11,513) |

The second row breaks the check's limit of 2.5 s. With no fault at all, a save there had a median of 916 ms, and the longest took 2,584.
