# 480. Cached blocks with holes

*2027-01-10.* A reader may not see a blob's overwritten bytes. Reading ahead asks for whole blocks of 1 MiB, so one dead byte had the block refused, and each read in it waited a round trip.

A block now fetches the ranges that its reader's passes cover, up to 32, and knows which it has. Whoever wants others, as a reader of an earlier version may, asks the store. Such a block is not written to the cache's disk.
Filling the holes with zeros, which was tried before, gave wrong bytes.

Each range is its own request, though small ones share a message. A list in one request would need a new protocol, and pays only for many tiny ranges, as in compaction. It was not built.

With 64 overwrites in 32 MiB, read by 128 KiB, the cache was missed 313 times. `TestAPatchedFileIsStillReadAhead` now allows 32.

