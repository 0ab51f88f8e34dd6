# 467. Rosters, and what Pebble is spared

**Problem.** [Vacancies](254-the-servers-share-of-a-save.md) left one key that a creation seeks in Pebble in vain: its name. That took 6 µs among 200,000 files, half of it in the memtable, and grows with each level.

## Options

| | |
|---|---|
| The set of names in a directory's mould | the sequencer must note each name, and list the directory. It serves neither followers nor look-ups. Not built |
| A filter in a row, as a vacancy is | a row holds 400 names at most. Not built |
| **A Bloom filter for each busy directory, which the applier keeps** | chosen. A save took 31.7 µs beside the sequencer, and then 25.6 ([journal 466](466-moulds.md)) |

Only the applier adds keys to Pebble, and it also makes the rosters. So none can miss a name, and readers take no lock. A directory is listed once its misses have cost as much as that would.
One with over 131,072 names when it asks gets none, and is searched as before. All rosters together have 64 MiB, and are all forgotten when that is full.

Asking vacancies and rosters before the rows, in runs ahead, gained 0.7, 0.7 and 0.8 µs in three pairs of runs.

## The last level's filters

`Get` never reads them. Using them needs an iterator for each look-up, and a cache with room for a twentieth of the database. The keys that saves find absent now have vacancies or rosters, so the filters are no longer written.
That was reasoned, and not timed. A creation in a directory of millions still reads a block of the last level, as it did.

## Tried, and not kept

A follower applied 1.2 million saves, side by side on a loaded machine, twice. Gathering 16 layers for a batch, in place of 4, took 22.7 and 23.6 µs against 25.5 and 26.0.
But every read that misses the overlay would then try four times as many filters, and that was not timed.
