# 465. Small saves: where the primary's time goes

The goal is three times the rate from one primary of 8 cores: 80,000 saves a second, with 5 µs of each in the sequencer and 80 on the whole primary. **It is missed.** The rate rose by about two fifths, from 46,000 to 66,000.

## The method

    GOMAXPROCS=8 go test ./test/saves -run '^$' -bench ThePrimary -benchtime 700000x -cpu 12

That runs four real metadata servers, 9 ms apart, on a quiet machine of 32 cores. 24 clients keep 3,072 saves in flight, each in its own directory. They seal their own receipts, so no mount or store works, and no file is read back.
They take no holds. **It is not the run on 41 machines,** whose 600 mounts send far smaller batches: the same build did 27,500 a second there, and 45,900 here. That run was not repeated.

The builds ran in turn, three times each. Medians, with ranges.

| | saves a second | p99, ms | sequencer, µs | primary, µs | three followers, µs |
|---|--:|--:|--:|--:|--:|
| 581bf2df | 45,900 (45,600–48,400) | 123 | 21.6 (20.5–21.8) | 149 (141–151) | 96 (92–103) |
| with [moulds](466-moulds.md) and [rosters](467-rosters.md) | 59,800 (55,600–64,400) | 110 | 16.6 (15.4–17.9) | 106 (99–111) | 85 (78–89) |
| and [four keys](468-four-keys.md) | 62,500 (58,900–64,700) | 107 | 15.9 (15.3–16.9) | 98 (93–100) | 64 (62–64) |
| goal | 80,000 | | 5 | 80 | 80 |

| the primary's µs, from a profile of the first 5 s | first row | third |
|---|--:|--:|
| the rules, run ahead | 72 | 39 |
| ... of which reading keys | 33 | 11 |
| the sequencer | 21 | 16 |
| applying; flushing and compacting | 10; 7 | 7; 5 |
| receiving and decoding; replying | 9; 6 | 10; 5 |
| the collector | 4 | 3 |

**The sequencer is full in every row,** with under 6 of the 8 cores at work in the last. So the limit is one over its time, and 80,000 needs 12.5 µs. Of its 16, settling takes 6.3, the targets 2.0, the record 1.3, the table of leases 0.8 and noting writes 0.5.
Alone with its data, in `BenchmarkASave`, it takes 9.6. The rest is probably memory that other cores have written, the clocks, and the queue's lock.

Two more changes were timed together, against the third row: a record reads each key from the database once, and a head is renumbered in its bytes. The host was contended in three of the eight runs, which gave 27,700 and 38,100 before, and 24,800 after.
The others gave 62,500 and 61,600 before, and **63,000, 66,700 and 66,500** after, with 14.7 to 15.7 µs in the sequencer. By the profiles each change took about 1 µs off it.

**The wire.** Requests' parts are now counted from a table, which was not timed by itself, and decoding as a whole did not fall. With 600 clients on a loaded machine, about a third of the primary's time outside the rules went to reading and writing sockets,
at about one call of each for a save. Only fewer messages would halve that.

## A job's first quarter of a second

`BenchmarkAJobsStart` offers 8,000 saves a second through four mounts, to 1,024 new directories of an idle grid. This was the second row's build, three runs each.

| p99, ms | first quarter | first second | the next two | mounts, µs |
|---|--:|--:|--:|--:|
| as it is | 204, 211, 228 | 188, 189, 197 | 26, 26, 70 | 869 to 932 |
| `GOMAXPROCS=8` everywhere | 158, 176, 188 | 139, 150, 166 | 25, 30, 31 | 959 to 978 |

So a mount that begins on one processor is a fifth of the delay, and not its cause. Calling `procs.Expect` when saves crowd should win that fifth. The first file in each directory has no hold, and so costs a look-up and two commits.
Here that is every file of the first 128 ms, which is the next suspect. Nothing was changed.

## Done, not done, and next

**Done:** protocol 8's gate; moulds for every plain creation; rosters; four keys; Pebble's stalls as a metric and a warning; no filters at the last level; three benchmarks.

The last build passed 20 new seeds of the simulation, and eleven tests of whole grids: saves through faults, repair, snapshots, `fsck` and `salvage`. With 581bf2df named as 0.4.0, so did the upgrade under load,
the opening of that release's disks, and going back to it. `.ci/run` was not run. **Nobody else has read the new format's code.**

**Not done:**
- the stores' and the mounts' cost for a small file, 256 KiB beside the primary, and a cure for the first quarter of a second;
- any run on separate machines, among 100 million files, with nine reads in ten, or with a site's death at the full rate;
- what four keys cost `stat` and listings, and what they save on disk;
- deleting protocol 6's rules, which ask `gate.Past6`. `deploy/releases` must name 0.4.0's commit, or the tests of releases and upgrades fail. A delegation's `Shadow` is not yet told when protocol 7 is retired.

**Next:** take 2.3 µs more off the sequencer.
1. Give each difference only its own few numbers, as the head's now has, so that the turn touches one block of memory and the workers can reuse their scratch.
2. Keep the quotas and each session's mark decoded for a whole record, and write them once.
3. Replace the targets' maps with a flat table, whose slots the run ahead has worked out.

Then repeat the run on separate machines, where the sockets will probably be next.
