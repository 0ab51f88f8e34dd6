# 632. A mount's memory

*2027-01-10.* [At full size](505-where-the-time-goes-in-mid-round.md) a mount held 3.4 GiB with a cache of 2. [The last fix](530-lists-of-ranges.md#the-caches-limit) had been tried on large files, and few small ones.

One mount with a cache of 1 GiB read these in turn, and compared every byte. The cells are its resident MiB, in one run of each.

| after | before | now |
|---|--:|--:|
| 3.5 GB in files of 787 kB to 128 MiB | 1,243 | 1,256 |
| 4,500 of 256 KiB | 1,282 | 1,257 |
| 40,000 of 33,000 bytes, by 128 readers | 2,126 | **1,466** |
| 60,000 of 4,200 bytes | 2,271 | **1,572** |

- **Go rounds an object up,** so 33,000 bytes take 40,960. The blocks held 1,283 MiB, and now 978: each is charged what the heap gives it.
- **Each waiting read kept a buffer of 1 MiB,** and together 162. One of up to 256 KiB now takes a quarter of that.
- Both excesses earned as much again in garbage.

What is left above the limit is not the cache's: 73,000 inodes, the cached names, which have a limit of 192 MiB, and garbage in proportion to those. Allowing less garbage would cost small saves more collections, and was not tried.
