# 21. Reads and writes bypass the page cache

*2027-01-04.*

**Problem.** The kernel's pages and size belong to the inode, and other machines
change the file. Through the page cache an append is also cut at page boundaries
and kept at an offset that is only a guess. Direct I/O has none of these troubles,
but makes each `read` a trip to the mount, and allows shared mappings only from
Linux 6.6.

**Measured.** One reader, 9 ms link, a 256 MiB file, three runs each, on a machine
busy with other work (load 40 to 60 on 32 cores). Compare the columns, not the figures.

| | direct | page cache | page cache with `AUTO_INVAL_DATA` |
|---|---|---|---|
| 512-byte reads, MB/s | 6 to 7 | 182 to 677 | 1 |
| 4 KiB reads | 53 to 56 | 1,038 to 1,423 | 10 |
| 128 KiB reads | 1,010 to 1,028 | 405 to 779 | 180 to 237 |
| 1 MiB reads | 1,200 to 1,365 | 553 to 1,267 | 625 to 715 |
| open and read a 4 KiB file, ms | 2.2 to 2.4 | 2.8 to 2.9 | 4.2 to 4.3 |
| 4 KiB write, µs | 56 to 77 | 63 to 81 | 105 to 110 |

The last column was taken earlier, under more load (direct 4 KiB reads were then
45 to 52). It was our first version, and a mistake: with time-outs of zero, go-fuse's
default `AUTO_INVAL_DATA` asks a server for the attributes before every cached read.

**Choice.** Direct I/O, with `st_blksize` at 128 KiB for programs that size their
buffers by it. It wins on small files and large reads, which are the main job. It
loses by 20 times and more on small reads of a large file, so `--page-cache` is
there. Older kernels need that path anyway, and the cache and sharing tests run both.

**Not built:** caching only read-only opens of large files. Reasoned, not measured:
a cached reader beside a direct writer can keep old pages on kernels that drop them
only before a direct write, and the kernel's size check at the end of each cached
file makes a lone reader mix two generations more often.

**Later.** That has been built: see [entry 91](091-content-cache.md).
