# 286. Cached reads and blanket locks are undone

**Problem.** [265](265-reading-through-the-page-cache.md) and [266](266-blanket-locks.md) each named a cost that seemed rare or small. On default mounts, tests met those at once, and two more.

| with | what a program got | runs |
|---|---|---|
| cached reads | `EINTR` from `pread`, with no signal, within seconds ([X2250](bugs/X2250-cached-reads-failed-and-tore.md)) | 3 of 3 |
| | one `pread` of 256 KiB with parts of two saves (X2251) | 2 of 2 |
| blankets, in a cut, when no program held a lock ([X2252](bugs/X2252-a-blanket-outlived-its-locks.md)) | `EROFS` for a reader's shared lock at the cut-off site | 2 of 2 |
| | `F_GETLK` there showed an exclusive lock on a byte that nobody had ever locked | 2 of 2 |
| | `F_SETLK` returned 33.6 s after the cut, and not 1.6 s, though the reader had unlocked and closed the file | 2 of 2 |

**Options.** None but the last was built.

| option | verdict |
|---|---|
| Cure the `EINTR` | The cycle is the kernel's, and only the read's failure ends it ([190](190-no-size-grows-over-padding.md)). A descriptor cannot leave the page cache once it is open. |
| Cache only files that have been quiet for long | Both faults become rarer, and remain. |
| A plain rule in place of the look at all threads | [191](191-pages-outlive-a-close.md) lists those that fail. We found no other. |
| Only shared blankets, lifted at `close` | It cures the `EROFS`, and gives up the gain for HDF5. A reader that keeps its file open, and queries every second, would still hold up a writer for 30 s whenever its site is lost. |
| Have `F_SETLK` refuse once a blanket's holder has been silent for 2 s | That reports a lock which may not exist. |
| **Undo both** | Chosen. The new use of `/proc` goes too. |

**Cost.** All that 265 and 266 gained: reading again by 4 KiB is back at 80 to 94 times a local disk, and 100 SQLite queries at 7 s, by those entries' figures. [264](264-no-bytes-beyond-the-kernels-size.md) stays.

**The floor.** If a lock is granted with no message, nobody can tell a silent mount that has one from a silent mount that has none. So a writer must wait for both, or for neither.
A design that waits for neither is untried: grant the shared lock under the cache lease, set it at the primary if it is kept for long, and give `EIO` to reads under it if the lease lapses and the file changes, as for a stand-in.
For reads, 191's `FUSE_PASSTHROUGH` is still untried.

**Wrong guesses.**

- The test of locks passed at first, as it unlocked only the byte that it had locked. A mount took a blanket only after an unlock of the whole file, as SQLite makes. The one test of blankets on real mounts unlocked in the same way.
- Readers that each made a `stat` before their `pread` saw no mixed read in three runs. A thread that makes nothing but `stat`s shows it at once.
