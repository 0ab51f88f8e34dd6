# 38. The journal crosses the link twice

*2027-01-04.*

## The problem
The far site has two metadata servers, so every record crosses the link twice. Small files go inline in the
journal, so that is contents too.

## Options
Both were built. Commit 95e00fd has the relay, behind the setting `relay_journal`.

1. **Twice:** the primary streams to each follower.
2. **Once:** it streams to the first far server, which passes the records on. If that one is silent for 150 ms,
   the primary goes back to sending directly.

Census files, three runs of each on a 32-core machine at 9 ms:

| | twice | once |
|---|---|---|
| one writer, p50 | 12.7, 12.8, 12.2 ms | 12.7, 12.8, 12.7 ms |
| link bytes for 25,000 files at 10,000 a second | 439, 429, 433 MB | 378, 386, 382 MB |
| files a second, "twice" run first | 9,053, 9,892, 9,867 | 9,864, 9,867, 9,896 |
| files a second, "once" run first, on a busier host | 6,544, 8,309, 9,180 | 5,121, 6,716, 9,261 |

The first comparison seemed to favour the relay. Running them in the other order showed that whichever
runs second does better.

## Why twice
The relay saves 12% of the link's bytes under this load and no time. Against that it makes one follower depend
on the other and on the path between them: with that path cut, the second would be dropped although the primary
reaches it. Small files are a tiny share of a real link's bytes, and when the link is full they stop going inline in the
journal anyway.

## Beside it: the primary's one thread
With nine reads in ten, four servers managed 158,000 to 173,000 operations a second, and changes took 100 ms.
Half of the servers' time went in Pebble look-ups, most of them for the same few keys, or for keys that were not there.
A cache of rows in front of Pebble, and running a change once beforehand on its stream's own goroutine when the
sequencer is behind, gave 191,000 to 228,000, with changes at 30 ms. The cache's first version kept a put that a
delete in the same record had undone. The database's model test caught that at once.
