# 54. The throughput of one large file

*2027-01-04.*

**Problem.** With the link uncapped, one file was written at about 420 MB/s and read at about 600, on a disk that
takes 2 GB/s. On one machine each byte goes to that disk twice, once for each site. A third copy, the mount's spool, is in the page
cache, and is normally deleted before it is written back.

Profiles showed no single cause, but five bottlenecks at about the same rate. Commit d55e50c has them all.

| limit | change |
|---|---|
| A window of 8 MiB over 9 ms | 24 MiB for a lone upload. The budget for all is as before |
| One goroutine encrypted, and then waited for the kernel as long again | A long write is sent while the next is encrypted |
| One goroutine decrypted all reads from a store | Three connections, once a reader has shown the need |
| Garbage for each part and each block read ahead | Their memory is used again |
| Stores filled the page cache, in memory that a virtual machine is slow to touch first | A quick upload is written directly after its first 8 MiB |

Each taken out again in turn: single runs of 2 GiB, on a quiet 32-core AMD machine, with a program that does nothing to the bytes.

| MB/s | write | read |
|---|---|---|
| all of them, four runs | 366 / 660 / 677 / 709 | 716 / 1,221 / 758 / 1,259 |
| without sending behind | 537 | 788 |
| one connection for reads | 710 | 801 |
| stores write through the cache | 349 | 1,352 |
| no pacing | 724 | 1,372 |
| no pacing, and no delay on the link | 717 | 1,368 |

The last of the first row's four runs had `GOMAXPROCS=4`. The 366 was the machine's first: its first gibibyte went at 250 MB/s and its second
at 650. The slow reads were mostly the first after a pause. We take both for untouched memory, but did not prove it, so the read column
destages little. On a shared Intel machine the same program wrote 870 to 950 and read about 1,500.

The benchmark's own row gains less, as its program makes and checks every byte between calls. Its reads hardly gained.

| MB/s | write, before | after | read, before | after |
|---|---|---|---|---|
| AMD, in separate series | 220 / 420 / 423 | 326 / 601 / 608 | 599 / 623 / 608 | 795 / 730 / 783 |
| Intel, in turn; `dd` gave 1,400 | 562 / 569 / 554 | 841 / 741 / 774 | 1,037 / 1,013 / 936 | 1,087 / 842 / 996 |

**What failed.** Direct writes from the heap, four at once, gave 600 to 700 MB/s on the Intel machine. Two files at once, MB/s each, two runs:

| | small pages | huge pages |
|---|---|---|
| 1 MiB, four at once | 735 / 788 | 1,231 / 1,114 |
| 1 MiB, in order | 856 / 1,006 | 1,329 / 1,269 |
| 2 MiB, in order (kept) | | 1,482 / 1,377 |

Gathering TLS's records into one system call again saved nothing by itself. A larger limit on unsent bytes changed nothing.

**What it costs.** Up to 64 MiB at a store, and two more connections for a heavy reader. A long file's first read comes from the disk.
On the shared machine, before and after:

| | before | after |
|---|---|---|
| census files at 2,000 a second: p50, ms | 14.4 / 14.0 | 14.0 / 14.8 |
| ... processor seconds | 21.4 / 20.9 | 22.1 / 21.7 |
| a storm at 2,000 Mbit/s: file data | 1,788 / 1,875 | 1,769 / 1,796 |
| ... the bystander's p99, ms | 25 / 25 | 32 / 33 |
| ... peak memory of a store, and of a mount, MiB | 185, 401 | 114, 247 |

The bystander's loss did not recur. Three more runs there gave 24 / 25 / 34, within the spread of builds with each change taken out (19 to 37),
and the quiet machine gave 19.8 / 19.4.

**What is left.** An upload is still one connection. No stage of it is saturated: for 2 GiB in 3.2 s the busiest, which encrypts at the mount,
works 1.8 s, and the program's own calls take 1.4 s. Each byte is copied eight times in the mount, across five goroutines.
Several streams for one upload, and contents outside gRPC, were not built.
