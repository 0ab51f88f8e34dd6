# 91. One cache of contents, and the kernel's pages

*2027-01-05.*

**Problem.** A mount had three small caches, all for reading ahead, and none kept a file that was read whole. Every read also went past
the kernel's page cache. So a 1 GiB file came from the stores again at each pass: 1,500 MB/s at a site, 110 in reads of 8 KiB, and 21 in random ones
(one run on a busy machine). At a centre each small file cost a round trip to a store, every time.

**Blocks.** `client/blockcache` has one budget and one order of eviction, for the [three sizes of block](020-read-ahead.md). A large file's blocks go first once
they have been read, so one pass over it does not evict the small files. A blob's name includes the grid, its size and its checksum, beside a
number from a random start, so a history that was given up cannot be mistaken for the present one.

On disk each block is a file. A log of segments would use fewer inodes, but needs an index or a scan of its own (reasoned, not built). With files the names are
the index, and nothing need be synced. The price is that a restart forgets which were used last.

What a mount writes is not cached. That would cost the main job memory, for files that are mostly read elsewhere (reasoned).

**Pages.** A file over 128 KiB that nobody on the mount is writing is read through the page cache. [We had thought](021-direct-io.md) that unsafe, for two reasons.

- *A read in flight can refill old pages.* So each read of pages notes the version that it saw, and an open keeps the pages only if all saw its own. Otherwise
  the mount drops them before it replies. The kernel would do so after the reply, and a second open could overtake that.
- *A writer on the same mount goes past the pages.* So a write drops them, if any were read since the last one.

The differential test also passed 200 cases with the threshold at zero.

**Small files.** A user's second small file in a directory has the others fetched ahead, from the listing's layouts and grants. Each file read pays
for four more, so a wrong guess wastes at most that, plus 64 files a directory.

**Measured** at 9 ms, on a quiet 32-core machine. Three runs, but two for the large file, and one of those at a site only.

| | local disk | site | centre |
|---|---|---|---|
| 1 GiB, first read, MB/s | | 1,020 to 1,050 | 880 |
| again, reads of 1 MiB | 11,700 to 12,100 | 7,600 to 8,100 | 8,100 |
| again, 8 KiB | 4,700 to 5,100 | 5,600 to 5,700 | 5,600 |
| again, random 8 KiB | 3,500 to 3,600 | 3,900 to 4,000 | 4,100 |
| 2,000 small files in 40 directories, first pass, files/s | | 830 to 870 | 400 to 410 |
| again | | 1,700 to 2,000 | 1,700 to 2,000 |

Large reads reach 63 to 69% of the local disk's, against a goal of 70%; the mount takes no part in them. Raising the kernel's read-ahead to 4 MiB did not
clearly speed the first read. Small files miss their goals of 2,000, 500 and 5,000: see [the kernel's caches](092-kernel-caches.md).

**Later.** Reads no longer go through the kernel's pages: see [L7](bugs/L7-the-kernels-size-and-pages.md).
