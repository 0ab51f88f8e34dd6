# 265. Reading through the page cache

**Undone** by [286](286-cached-reads-and-blankets-are-undone.md). The code is in [a patch](patches/265-cached-reads.patch).

**Problem.** Reading a file again, 4 KiB at a time, took 60 to 90 times as long as on a local disk, since each `read` was a request. [191](191-pages-outlive-a-close.md) cured that, and was kept out because of two things that a cached descriptor can meet if its file changes.

**Chosen.** `O_RDONLY` *elects* the page cache for a file of 1 MiB or more that nobody on the mount has open for writing. Opens, and the pages that they keep, go by the rules that old kernels have always used. No lease or time-out is involved, so a frozen mount blocks an open, and cannot give it old bytes.

| what could differ from a direct read | now |
|---|---|
| `sendfile` gives zeros for bytes appended during the call ([X1801](bugs/X1801-a-reader-that-asks-nothing.md)) | Between taking the page and looking at the size, that thread is runnable and has the file open (`filemap_splice_read`, 6.12). After dropping a padded page, the mount finds all such threads and waits for them. |
| A read that reaches past the end has the kernel ask for the size. That brought the file up to date, so `cat` could get the end of a newer generation. 191 missed this | The mount answers from the open file, until the reader reads on after finding the end. |
| One `read` takes pages of two generations, if the file is changed in place and something brings it up to date meanwhile | As on ext4. A file that one direct read could take whole stays direct. The limit was 128 KiB until we saw that the checker counts on this. |
| `EINTR`, if another machine shortens the file while this one writes to it and reads its end ([190](190-no-size-grows-over-padding.md)) | **Remains,** as a refusal. The reader must have opened the file before the writer on its own machine did. |

**Rejected** cures for the zeros.

- *Have the writer wait until each reader's kernel has settled.* The thread that has the page is not waiting for the mount, so nothing settles it.
- *`POSIX_FADV_DONTNEED`, which spares a page that someone has.* The kernel itself drops the page before a direct write, and then there is nothing to ask about.
- *Drop the last page as soon as it is filled.* A second reader that waited for that page still gets it unseen.

**The look at all threads is costly:** an append under a cached reader took 120 to 280 ms, on a loaded machine with 2,600 threads. `tail -f` would pay that at each growth. So a file that has lately had many small saves is read directly,
and so is one that has once needed the look. Those guesses decide only speed. The look is a new use of `/proc`, and misses programs that the mount cannot trace, as before.
We could not provoke the zeros with the look taken out (250 senders, on one core), so that part rests on the kernel's source.

**Measured** at a centre, on four cores of a loaded machine, in turn.

| | before | after |
|---|--:|--:|
| 128 MiB again by 4 KiB, MB/s | 44, 52 | 1,347, 1,115 |
| ... times ext4 | 94, 80 | 2.1, 2.7 |
| first read of 512 MiB by 1 MiB, MB/s | 313, 392 | 324, 357 |
| first read of 64 MiB by 4 KiB, ms | 1,761, 1,612 | 219, 335 |
| random reads of 1 MiB: ms; bytes fetched for each used | 523; 1.5 | 462; 1.5 |
| ... of 1.5 MiB | 752; 2.7 | 778; **5.5** |
| ... of 4 KiB, unaligned | 1,784; 5.2 | 1,750; **7.5** |
| 5,000 bytes at a stride | 107; 4.7 | 147; **8.9** |

The kernel rounds reads to pages, and reads on after any read that is longer than its window. An unaligned 1 MiB is 257 pages, and took 1,084 ms and 5.8 times the bytes until the window was made one page wider. Only root can set that window.

**The goal of 1.2 times is missed.** The open took 31 ms of about 90, in three trips. The reads alone took 1.3 to 1.4 times as long as on tmpfs, and twice as long as on ext4, with no request. Our guess is ext4's large folios, which FUSE lacks.

**A writer elsewhere pays nothing new.** With 100 mounts on the same four cores holding the file open, an append and close took a median of 160 ms (76 to 412), against 172 (134 to 242) before. With none it took 33 and 46. The cost is the recall of their callbacks.
