# 14. Catching up when the journal no longer reaches

*2027-01-04.*

The journal's size is fixed, but a site may be away for days. Before a segment that somebody still needs is dropped, its
keys go into an index in Pebble. Updating the index with every record would double the writes of a healthy grid; this
way a healthy grid pays nothing. The index is written as ingested tables, which are durable at once, so dropping a segment
needs no flush for it. A snapshot first adds the rest of the journal to the index and then reads only that, which gives
key order in bounded memory with one mechanism.

`BenchmarkCatchUp` in internal/meta/metadb: export and import in one process, 400,000 files of 5 keys, 8 threads of a busy
machine, single runs.

| | files a second |
|---|---|
| the whole state | 475,000; 341,000 |
| changes that are already in the index, as most are after a long outage | 244,000 |
| changes that are all still in the journal | 88,000; 83,000; 67,000 |

The last row misses the goal of 200,000: collecting, sorting and writing the keys runs on one goroutine before the first
chunk is sent. That part is bounded by the journal's size, not by the outage.

A key that was made and deleted during the outage is still sent, as a delete. Records do not say whether a key existed.

What went wrong, or was avoided:

- Imported tables were first written with the options of Pebble's last level. Those mark deletes as obsolete, so deleted
  keys came back on the importer. The model test found it at once, and the hand-written tests had not.
- The index was capped by Pebble's estimate of its size, which includes a dropped index until compaction. A small new
  index was then sometimes thrown away, and the whole state sent. It now also counts its own bytes.
- A whole import was meant to excise the old keys. Excising ignores snapshots, so open views would lose keys. Each table
  carries a range tombstone instead.
- Pebble may queue an ingestion behind a memtable and rely on its own log, which is off here. That is disabled.

## In a large namespace

The same 100,000 changes took 3 s to catch up among 200,000 files, and 37 s among 10 million, with the same number of keys
read. The index held only keys, so each value was looked up in the state. Scattered changes each lie in a block of their
own, which has to be read and decompressed. That was reasoned from the code and the counts, not profiled.

Parallel look-ups would only have hidden that cost, and not from a real disk. Instead the index now holds values of up to
512 bytes, and a snapshot reads it straight through. It is larger for that, and only during an outage. After a crash it may be
ahead of what is known to be committed, so an entry newer than the snapshot still goes to the state. The two cases
now take 1.1 s and 1.3 s. The machine was busy both times, and more so for the 37 s.

`BenchmarkLongOutage` then gave 124,000 files a second for 2 million files, and a profile put 9 s of its 16 in sorting the
journal before the first chunk. Six goroutines now do that, and six write the importer's tables. Forty million files then
went at 510,000 a second, on a busy machine. The two sizes were not both run before and after.

A snapshot reads the whole index, however little is asked for. If the journal wrapped while one ran, the follower would need
another as long, and might never arrive. Skipping blocks by their newest record would cure that, but Pebble does not show
values to the collectors of block properties. So the journal may outgrow its limit, up to the size of the state, while a
follower is making progress. This was reasoned, and has a test, but was never seen on a grid.

**Later:** a whole grid caught up with 40 million files in about a minute. See [entry 58](058-snapshot-transfer.md).
