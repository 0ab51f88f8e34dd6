# 304. Where the time of small reads goes

*2027-01-08.* **No goal was met, and neither change below is in the release.** They were not merged before the freeze, and were never timed on a quiet machine.

**Measured.** Each request of a centre's mount was traced, in three runs on 32 quiet cores. The trace itself costs a little.

| | requests | waits for the network | reached | goal |
|---|--:|---|---|--:|
| 2,000 small files: first | 30,240 | 0.42 s: three holds ended at 37 ms each, two first reads that probably connect to stores, about 15 single trips | 978 to 1,171 a second | 1,500 |
| again | 30,240 | none | 1,808 to 2,171 | 2,500 |
| `ls -lR`: first | 28,616 | 0.73 s, nearly all in 69 `GETATTR`s | 1.57 to 1.62 s | 1 |
| again | 28,616 | none | 52 to 61 times local | 50 |
| Python: first; again | 5,400 (counted elsewhere) | | 1.02 to 1.11 s; 4.2 to 4.8 times | 1; 2.5 |

**The floor.** A request takes about 40 µs if the mount polls for it, and 25 to 30 if it is already waiting after the last reply. We take the latter to mean that both share a processor. Handlers take 7 to 10 µs, and an open 25.
So 15 requests a file allow 1,700 to 2,700 files a second, and `ls -lR` takes 0.7 to 1.1 s. Python's goal needs roughly 18 µs.
We found no request to remove. Look-ups cannot be [lent](271-no-name-can-be-lent.md), kept attributes would be stale for an `O_PATH` descriptor, and a reader's `FLUSH` frees its process's locks.

**Tried.**

1. *Polling for 400 µs, with no rest and no change of turn for large reads.* Small files again fell to 1,516 to 1,765 a second. The guess that rests had slowed `ls -lR` in [270](270-first-reads.md) was wrong.
2. *[Fetching a page again](patches/304-renewing-pages.patch).* A page that is listed soon after its tree was saved lacks callbacks on its subdirectories, and is never fetched again. That is the likely cause of 270's unexplained loss.
   With one renewal a page, the 69 slow `GETATTR`s were 19, in one run. The patch allows three, which was not counted.
3. *[Regrouping](patches/304-regrouping.patch).* A mount that polls is never placed afresh, so each reply wakes its caller's halted processor. That may be the bad mode of [289](289-speed-with-polling-and-stripes.md); it was not reproduced.
   The patch passes the turn on after 100 µs of polling, and no longer takes one thread's requests for a backlog.

| small files again, a second; three short samples on a loaded machine | two freed cores | four saturated cores |
|---|---|---|
| no polling | 606, 461, 490 | 706, 561, 430 |
| polling, as released | 842, 735, 718 | 1,190, 651, 741 |
| with regrouping alone | 936, 1,261, 809 | |
| with the rule of backlogs alone | 681, 951, 1,071 | |
| with both | 1,326, 998, 900 | 591, 970, 570 |

So polling did no visible harm on saturated cores. Both patches passed `test/leases`, `test/freshness`, eight simulated grids, and their packages under the race detector. Their cost to saves was not timed.

## Reading again by 4 KiB

Each call is one request, of at least 25 µs, where a local disk takes 1 to 2. With no handler at all it would still be over ten times slower.
Only the page cache avoids the request, and it [gave wrong answers](286-cached-reads-and-blankets-are-undone.md). `FUSE_PASSTHROUGH` was only reasoned about: a descriptor keeps its backing file, and its reads never reach the mount.
So the whole file must be on a local disk before the open returns, `tail -f` could not ask for more, and a read under a lost lock could not fail. It could serve snapshots, which never change.

## Other readers

One run each, on saturated cores. Small files are 200 of 9 KB, and the large one has 192 MiB. The Go package was not timed by itself.

| at a site | small files a second | large, MB/s |
|---|--:|--:|
| `twinfs cat` (two runs) | 264, 698 | 197, 251 |
| `twinfs cp -r` (two runs) | 612, 929 | |
| WebDAV | 420 | 254 |
| S3, by boto3 | 337 | 494 |

| through a centre's mount | s | MB fetched | MB used |
|---|--:|--:|--:|
| one point through 400 steps of HDF5, contiguous; chunked | 0.56; 0.59 | 104; 106, the whole file | |
| 300 random reads of 4 KiB | 3.2 | 3.2 | 1.2 |
| 300 random pages of a mapping | 2.4 | **174** | 1.2 |
| a file by 1 MiB in random order: first; again | 2.7; 0.43 | 201; 0 | 201 |

**The worst gap is the mapping,** against a goal of twice what is used. The kernel reads 1 MiB around each fault, as the mount's `read_ahead_kb` tells it to. A smaller window was not tried.
