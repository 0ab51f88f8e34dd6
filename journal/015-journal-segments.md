# 15. Cheap syncs, and telling a torn tail from damage

*2027-01-04.*

Every save waits for a journal sync on four servers. A sync that grows a file also commits the file system's metadata.

`BenchmarkSync` in internal/meta/metadb/journal: write 8 KiB and fdatasync, ext4 on a virtual disk shared with other work, three runs.

| segment | microseconds |
|---|---|
| grows as it is written | 476, 362, 328 |
| filled with zeros beforehand | 256, 237, 275 |

So segments are filled in the background, and old ones are reused. `fallocate` was not measured: its extents still
change when first written. The cost is that a journal which is growing writes each byte twice.

The rest is reasoned, and checked with simulated power loss.

- A reused file is full of valid old batches, and records carry users' bytes, which could imitate a batch. Each segment
  has a random salt that its batches must repeat.
- "A good batch after a bad one means damage" is wrong, because unsynced pages reach the disk in any order. Each batch
  says how far the segment was synced when it was written, and only that counts as proof. Rot in the very last synced
  batch, with no commit mark after it, still looks like a torn tail.
- Writing on after a torn tail could bring a later leftover batch back to life. So a restart, a cut and an import each
  begin a new segment that supersedes the old end. All three are one rename, and nothing is ever truncated.

**Later.** A journal that grows fast is no longer filled with zeros first: see [entry 44](044-inline-data.md).
