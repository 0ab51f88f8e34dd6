# 446. Seven tests that failed now and then

*2027-01-10.*

## The problem
Four of five runs of CI failed, on seven tests in all, each of which passes most of the time. The runs' logs were not kept.
So each cause below is one that was made to happen, and gave what is known of CI's words. That CI met the same one is an inference.

| test | at fault | cause | remedy |
|---|---|---|---|
| `TestCatchUpCostsOnlyWhatChanged` | the system | a late compaction made the index look too large | [X4400](bugs/X4400-a-late-compaction-costs-the-whole-state.md); the test is unchanged |
| `TestAMetadataServerOutlivesTheFaults...` | the test | it took word of one disk for word of the next | [X4201](bugs/X4201-a-test-takes-an-old-fault-for-a-new-one.md) |
| `TestOpenFilesOutliveARestart...` | the test | it forbade an `EROFS` that promise 3 demands of a slow restart | [X4200](bugs/X4200-a-test-races-a-restart.md) |
| `TestX162AWaiter...` | the test | its set-up needed 800 calls a second | a slower path, which needed [X4401](bugs/X4401-a-holder-whose-bytes-trickle-is-dropped.md)'s fix |
| `TestARevocationHolds...` | the machine | under 8.9 GiB free, where no site catches up | [431](431-a-nearly-full-disk-failed-three-tests.md); the test is unchanged |
| `TestALongCut.../...large_file` | the machine | the same | the same |
| `TestMountsUnderFaults/a_cut-off...` | the machine | the same | the same |

## The catch-up
It failed 4 of 240 runs on starved cores. With the fix it passed 240 of 240, on two cores beside four busy loops. A test that holds compactions back failed every time before, and is the better evidence.

## The real file system
A delay before the last mount gave CI's words in one run of four. X4201's wait was in place before this entry, and [442](442-a-check-of-changed-tests.md) checked it. The test passed three runs of three.

Waiting for word of the empty folder after every unmount was considered, and not done. The one unmount without that wait is followed by a wait for health, which no old word can end.
It is also the last case of a disk that may return before it is missed.

The stores' test lacks the flaw. Each of its waits for a fault follows a healthy grid, or wants words that the fault before it does not give. It passed three of three.

## The restart
With 150 ms added to each sync, the old test failed three runs of three, with CI's `EROFS`. Busy processors did not do that. X4200's test passed two runs each with 0, 150 and 200 ms.
As 442 says, it no longer notices a restart that takes between 5 s and a minute.

## The waiter
The test needs a backlog that lasts over a minute. It made 200 changes of 4 KB, on a path of 10 KiB/s. But a mount answers only while its oldest change is under 250 ms old, and only as many bytes as its path has just carried.

| set-up | outcome |
|---|---|
| as it was, on two cores with four busy loops | failed, in one run: "waited 1m0s for a backlog of answered changes" |
| more room in the mount | left the 250 ms |
| 20 changes at 1 KiB/s, delivered 8 KiB at a time | lost the changes, since such a path is silent for seconds |
| the same, 256 bytes at a time | lost the changes, which was X4401 |
| the same, with X4401's fix | passed, twice with four busy loops and once with eight |
| one change at 50 bytes a second | not tried. It would need no speed, but gRPC ends a connection that brings no whole frame in 55 s |

The backlog still lasts 80 s, and the assertions are the same. Twenty changes fit the room that a mount always has, and need 80 calls a second in one of the tries. So the need for speed is a tenth of what it was, and is not gone.
The new set-up asks more of the primary, which gets no whole change for 4 s or more. It has fewer changes to lose. A stall of the machine for over 1.25 s, while the other mount waits, would still count as a cut, by reading.
A primary that was made to drop a live holder after 50 s failed the new test, as it should. No change had been committed by then, so the backlog can travel as one batch.

## The three on a full disk
431 showed its cause with a build that was told of less room. Here the programs were unchanged, and ran on a real ext4 of 252 GiB that a file had nearly filled. There was one run of each.

| free | the revocation | the two long cuts with large files | the cut-off site |
|--:|---|---|---|
| 8 GiB | failed | both failed | failed |
| 16 GiB | passed | both passed | passed |

Each failure was "waited 1m0s for a healthy grid", and the last also had a parent's grid fail a subtest. Those are the two lines that CI's report had kept.
Before that, the three had passed with 25 to 30 busy loops a core, with 200 ms a sync, and with freezes of 2 and 7 s.

The system did as [the limits](../docs/limits.md) say, and the tests ask for nothing wrong. So the remedy is room: wherever grids keep their disks, in memory too, 1 GiB and 1/32 of the file system must stay free.

## Two more, which stay open
- **[X4205](bugs/X4205-a-failover-delays-the-drop-of-a-storeless-site.md)** now has a known cause.
- **[X4234](bugs/X4234-a-count-of-changes-fails-under-load.md)** did not show again.
