# 530. Lists of ranges

*2027-01-10.* Small extents were handled one by one at every step. A reader asked for each, a store verified 64 KiB to give one, and so did compaction.
A rank that read back its own records of a shared file was taken to read in order, and fetched everybody's.

| what | how |
|---|---|
| A request has a list | Up to 256 ranges under one pass, 256 KiB, and 64 checksum blocks, each of which is read once. It is an ordinary small read, so it fails over and is hedged like one. If every copy is damaged somewhere, its ranges are read singly |
| A cached block is whole or *partial* | A partial one has any ranges of its blob, packed, and a tree for each blob finds them. It replaces the [blocks with holes](480-blocks-with-holes.md), which took a whole block's memory and had at most 32 ranges |
| Compaction reads each source once for each 4 MiB | From its own disk, or in lists |
| An exact stride with gaps is fetched by itself | Even where the gaps are short enough to count as reading in order. Runs are planned an eighth at a time, so that they share requests |
| A reader who keeps to a blob is read ahead *in the blob* | That needs no pattern in the file, so it serves records of uneven length |

## What it gains

A lab with 9 ms links, its disks in memory, on four cores of a busy machine. These are single runs, so trust the counts. Every byte was compared.

| | before | after |
|---|--:|--:|
| 128 MiB in order by 1 MiB, MiB/s: no overwrites; 250; 5,000 | 294; 276; 103 | 315; 325; 176 |
| 7 mounts read one rank's records of 47 kB: MB/s; bytes fetched for each used | 58; 7.0 | 202; **1.0** |
| ... of uneven length | 66; 7.0 | 293; **1.4** |
| ... with four ranks on a mount | 74; 2.1 | 210; 1.5 |
| ... of about 4 KiB, which compaction has put in the file's order | 40; 7.4 | 46; **7.4** |
| HDF5, 134 MB in independent 3-D blocks: the stores' reads; their processor-seconds | 226,308; 28.9 | **14,256**; 10.7 |
| ... seconds to read it | 7.8 | 4.1 |

**What stands in the way of the last 7.4:** once short uneven records have been merged, nothing says where a rank's next one lies. It is the whole file, or a round trip for each.
A first draft took any rough stride for a reason to stop reading in order. On that file it gave 7.7 MB/s for 40, and fetched no less. So only an exact stride does.

Two more drafts were wrong. Runs beyond the fetched pages of a layout were counted as planned, and then all missed: 54 MB/s for 202. And a rough stride fetched to the byte missed 59 times in 1,000, for 11, so its runs are still rounded out to blocks.

With relays, up to 32 ranges still go singly, since a relay can then keep them for everyone. A cache's disk keeps no partial block.

## An open file moves its hold

An open file held every blob of its last layout, though compaction had put the same bytes elsewhere: four times its size, after one pass of random overwrites.
A shared file of 8 MiB or more now asks for its layout after 10 s, and then at doubling intervals for up to two hours. It takes a newer layout only of the *same generation*, so no program can tell.
A Go client's file stays at its generation, could not ask again later, and so keeps its hold.

A file of 200 MiB was overwritten once at random, 4 KiB at a time, and left open. Two minutes later the stores of both sites held 1,687 MiB before, and 680 now, with another user's files. The room came back within 40 s.

## The cache's limit

A mount held 3.5 GiB with a cache of 2. The collector allowed as much garbage as there was live heap, up to 1 GiB, and counted the cache. Cached bytes hold no pointers and cost a collection nothing, so they now earn no room.
With a cache of 1 GiB, after 2 GiB read twice and 3,000 small files, a mount held 2.1 GiB before, and 1.2 now.
