# 254. The servers' share of a save

*2027-01-08.* [Journal 253](253-where-a-save-goes.md) has the profile. No change here alters a message or a stored format. Timings were noisy, so trust the counts.

## Kept

**Bundles begin at 96 saves under way, and end at 40,** for 32 and 8. The first moments of any steady load passed 32, and 1,500 saves a second never fell to 8.

| single runs on 32 cores | p50; p90, ms | stores, µs a file | all servers | bytes on disk, over the file's |
|---|---|--:|--:|--:|
| before: 6,000 a second | 18; 22 | 477 | 1,356 | 4.9 |
| before: 7,000, on a contended host | 26; 48 | 439 | 1,261 | 4.7 |
| after: 7,000, with the second and third of the switches below | 17; 21 | 118 | 928 | 6.7 |
| after: 7,000, with the fourth | 16; 20 | 113 | 897 | 6.6 |
| after: 7,000, with none, on a contended host | 20; 97 | 206 | 949 | 5.5 |

So at such rates the disks take two fifths more, and the link more too. Admission control still limits both. By arithmetic a mount stays with bundles from about 2,000 saves a second, once a burst has begun them.

**Vacancies.** A save with stored contents asked Pebble for four keys that it lacks: its name, its inode and two copies. That was 30% of the rules' time.
The last three end in numbers that are handed out in order, so the cache of rows now remembers where each run of 256 ends (`metadb/vacancy.go`), and the name's look-up is left. Stored high-water marks would do the same, but would have to survive restores and numbers that arrive out of order.
A save in its turn took 83, 74 and 72 µs before, and 88, 58 and 68 after, on an overloaded machine. Side by side it took 79, 87 and 79, against 70, 74 and 73. An absent key that is alone in its run now costs a seek as well.

**The applier** sorts the keys' first bytes in room that it keeps, where it built a map and sorted a copy. The overlay allocates its nodes in bulk.
A follower makes 1.3 allocations for a save, down from 8.6. Side by side in `BenchmarkAFollower`, a save took 14.2, 9.6 and 19.3 µs before, and 12.6, 7.9 and 14.3 after.

**No gap after a full record.** Records were 1 ms apart even if they had closed at 256 KiB, unless 256 jobs were waiting. So 64 inline saves of 64 KiB took 15 ms to be numbered, by arithmetic, and now wait for nothing. The runs that were to time this on a grid met a contended host.

**A change's directories are decoded on the stack.** That is four allocations fewer for a save, of about 2 KB in all.

## Tried, and not kept

[The switches](patches/254-switches.patch) have all but the first.

| | |
|---|---|
| Pebble compacts level 0 half as often | 10.7, 7.4 and 13.6 µs for a follower, against 12.6, 7.9 and 14.3. Each new name would be sought in more tables |
| A gap between records of a tenth of a commit's time | not told apart from the noise |
| Puts gather for up to 3 ms when many are unanswered | The stores took 223 µs against 335 at 12,000 a second, but fewer saves went that way too. It adds to every such save's wait |
| Half as many processors for idle servers | 897 µs against 928, in one run each |

## Not built

- *Contents out of the primary everywhere.* `inline_bytes=0` is that design. It writes 2.3 times a file's size, for the same processor time in all. At the primary's site it takes two trips, so it cannot go with a p99 of 27 ms.
- *Folding `H` into `F`, and fewer tombstones.* All of a save's eight keys cost a follower about 10 µs, so one key is about 5 µs of the grid's 1,630. That does not pay for a new format.
- *The journal crossing the link once, and bare frames for thin clients.* Both are new protocols, and there was no time to simulate them.

## All together

5784bb3e and 05715ba7, which also has changes to the mount, ran in turn on 32 cores. **Flat out did not measurably change.** Only p99 in shared directories fell, which may be the mount's doing.

| | processors waited, s | p99 at 8,000 a second, ms: own; shared | flat out: own; shared |
|---|--:|---|---|
| before | 569 | 2,994; 5,389 | timed out |
| after | 96 | 79; 81 | 12,951; 8,918 |
| before | 99 | 53; 103 | 12,659; 9,543 |
| after | 2 | 46; 51 | 14,584; 11,741 |
| before | 1 | 42; 69 | 14,781; 11,519 |
| after | 1 | 43; 51 | 15,187; 12,159 |
