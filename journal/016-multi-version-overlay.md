# 16. A multi-version overlay for records that Pebble does not have yet

*2027-01-04.*

The primary takes a view and appends a record for every transaction, while readers hold views of their own.

The first plan was a copy-on-write B-tree. With a view between every two appends, each put copies its path: tens of
kilobytes of garbage a transaction (reasoned, not built). Instead the overlay keeps every version in insert-only layers,
each a hash table and a skip list with one writer and no lock for readers. A view is a record number, a list of layers
and a Pebble snapshot that it shares with others. A layer is dropped whole once it is applied.

Measured with the benchmarks in internal/meta/metadb, on 2 million keys and 8 threads of a machine that was busy with other
work:

| | |
|---|---|
| a view and two random Gets, in parallel | 445,000 a second |
| a view, 4 misses, 4 recent keys, an append of 10 puts; one goroutine | 28 and 34 microseconds in two runs; 3.4 KB allocated |
| restart with 100,000 records (500,000 keys) to replay, disk in memory | 0.63 s |

The guess was that Bloom filters would make misses nearly free. They are 69% of the transaction, about 6 microseconds
each, and over a third of that is the search of Pebble's memtables, which have no filter. The append is 7 microseconds,
and the four recent keys together about 1. So the way to a faster primary is to look up fewer absent keys.

**Later.** A cache of recent keys, absent ones included, went in front of Pebble: see the end of
[entry 38](038-journal-crosses-twice.md).
