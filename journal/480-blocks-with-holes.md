# 480. Cached blocks with holes

*2027-01-10.* A reader may not see a blob's overwritten bytes. Reading ahead asks for whole blocks of 1 MiB, so one dead byte had the block refused, and each read in it waited a round trip.

A block now fetches the ranges that its reader's passes cover, up to 32, and knows which it has. Whoever wants others, as a reader of an earlier version may, asks the store. Such a block is not written to the cache's disk.
Filling the holes with zeros, which was tried before, gave wrong bytes.

Each range is its own request, though small ones share a message. A list in one request would need a new protocol, and pays only for many tiny ranges, as in compaction. It was not built.

With 64 overwrites in 32 MiB, read by 128 KiB, the cache was missed 313 times. `TestAPatchedFileIsStillReadAhead` now allows 32.

| a centre reads 64 MiB, MiB/s; three runs in turn on a busy machine | before | after |
|---|--:|--:|
| 125 overwrites, by 128 KiB | 12, 12, 12 | 176, 134, 189 |
| by 1 MiB | 37, 37, 42 | 147, 137, 179 |
| none, by 128 KiB | 200, 244, 244 | 165, 156, 167 |

The last row looked like a loss. In 16 more reads of each, on new grids, it was not told from the noise: 143 to 284 before, and 152 to 281 after.
