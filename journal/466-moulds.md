# 466. Moulds

**Problem.** On 41 machines a save took 190 µs of the primary's processors, and 76 of those were the rules and the sequencer. A save read 28 to 33 keys, and over half
were those that the last save had read: its credential, session, directory, the terms of its hold, the directories above, and its stores.

## Options

| | |
|---|---|
| A second path for held directories, which reads no key and keeps counters decoded ([a prototype](patches/466-a-second-path.patch), on 581bf2df) | 4.9 µs in the sequencer and 10.1 beside it, against 16.1 and 44.1 in the same harness. It is unsound where its comments say so, and has no inline contents, projects or soft quotas. Each new rule must be written twice |
| **The rules run as they are, and some of them reuse what they found** | chosen. It gains less than half as much, but for every creation, in shared directories too |
| Remember the keys' values, undecoded | [journal 211](211-rules-on-all-cores.md) tried that, and gained nothing clear |

`kv.Find` keeps a result with the hashes of the keys that it read. The sequencer ends it when one of those is written, so no rule lists what a mould depends on.
A *mould* is one such finding, for a session, a caller and a directory. Each store's row is another.

The simulation already ran each change both ahead and in its turn, and the second run has no mould. The planted bug `stale-mould` failed seven seeds of eight.

## What each change gained

`BenchmarkASave/held`, 200,000 saves in 3,072 directories, on four cores of a machine with a load of 15 to 95. The builds ran in turn, three times. Medians, with ranges.
**The counts are exact, and the times show only the large steps.**

| each with those above | µs in the sequencer | µs beside it | keys read | allocations |
|---|--:|--:|--:|--:|
| before | 12.7 (10.8–13.8) | 38.8 (32.2–42.8) | 28.5 | 145 |
| each key is hashed once | 12.5 (10.9–13.1) | 41.8 (35.2–44.2) | 28.5 | 143 |
| moulds, and stores as findings | 12.7 (11.6–13.4) | 31.7 (29.4–33.1) | 15.6 | 89 |
| [rosters](467-rosters.md) | 11.6 (11.1–12.8) | 25.6 (25.0–27.4) | 15.6 | 88 |
| each counter is worked out once | 12.8 (10.5–12.8) | 27.2 (22.8–27.3) | 11.2 | 84 |
| older targets are looked at only for an old echo | 11.4 (10.5–11.6) | 25.2 (24.5–26.4) | 11.2 | 84 |
| no rows for `I` and `H` | 12.0 (10.9–12.7) | 26.0 (25.8–28.2) | 11.2 | 84 |
| a finding is checked by one word | 11.2 (10.4–11.9) | 26.6 (24.3–28.8) | 11.2 | 84 |
| a row's bucket is found with one miss | 11.2 (10.9–11.4) | 26.4 (26.4–26.7) | 11.2 | 84 |

Under a light load nothing is run ahead. The sequencer now speculates for itself then, only so as to use the mould: 39.9 µs (39.4–40.8) became 33.4 (32.8–35.5), and in a project 40.8 became 33.0.
A creation that fails there is run twice.

Before and after all of it, side by side, three times each, at a load of 13 to 40:

| medians, µs | in the sequencer | beside it | keys read |
|---|--:|--:|--:|
| held directories | 13.5 → 11.4 | 42.5 → 27.5 | 28.5 → 11.2 |
| ... in a project with quotas, a trash, versions and a snapshot, under a centre's credential | 13.5 → 11.0 | 41.4 → 25.0 | 33.5 → 11.4 |
| inline contents | 12.6 → 11.0 | 28.6 → 19.7 | 25.4 → 10.2 |
| ... in that project | 14.8 → 12.9 | 36.6 → 21.3 | 30.4 → 10.4 |
| shared directories | 12.2 → 9.9 | 32.3 → 21.5 | 26.5 → 11.2 |

## Wrong guesses

- **That the sequencer would fall to 7 µs.** Its profile is flat, and mostly waits for memory. In µs: quotas 1.3, the table of leases 1.2, targets 1.0, the overlay 1.0, the table of recent writes 1.3,
  the head's new number 0.8, the record's bytes 0.6, and the first touches of the job and its request 2. Hashing and the maps' code were not the cost.
- **That a read which a mould spares costs as much as the rest.** Those were the cheap ones, in rows that every core had at hand. The seven that are left are of cold keys.

## What stands in the way

A save allocates 11.5 KB of fresh memory, in 84 pieces, and the sequencer then touches some 60 lines of that from another core. The prototype allocates 18 pieces. Its other gains come from its gaps: it proves no key absent
in the database, and notes no name or inode among the targets. By those profiles a sound second path would take about 8 and 15 µs. That was only reasoned.

Much of it is to be had with no second path. The differences refer to the whole `call`, `quota.Txn` and `saving`, which keeps 5.5 KB of scratch alive until the turn. If each had only its few numbers, a worker could reuse that scratch.
