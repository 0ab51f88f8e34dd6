# 73. Only written bytes wait for a save

*2027-01-05.*

**Problem.** With no fault at all, IOR with MPI-IO got 75% of its data wrong, parallel HDF5 left files unreadable, and ROMIO's
`MPI_File_open` failed. The mount put off truncations and changes of mode until the close, answered creates by itself, and skipped
the flushes that it took for a shell's or a child's. Each had a proof, for the programs that we had thought of. Each was also
something that another machine could tell from the truth: a truncation that arrives at the close erases what others saved since.
No fault test saw it, because their judges expected exactly those semantics.

**Options** (the first two were reasoned, and not built).

- *Keep the postponement, and let the primary order it.* A truncation could carry the generation that it was made against, and cut
  only older extents. That mends the erasure, but others still read the old contents after a barrier, and `stat` still lies.
- *Postpone under a lease that others' looks recall.* Sound, and where the speed will come back from. It needs recalls that do not exist yet.
- **Postpone only written bytes.** Everything else commits before it returns, and saves the file's written bytes first, so that
  nothing is reordered. Chosen.

**What went.** Early creation with its vacancies, delegated directories, joinable files and superseding edits; the rules for which
flush is the close; postponed attributes; pages fetched ahead for `ls`; the reader that was kept at one generation. Two promises went
with them: that an overwrite never shows an empty file, and that a mount reads one generation of a file that is changed in place.

**What came.**

- A rename or link saves the file first. So does the rename of a directory above it, which is how zarr-like tools publish a tree.
  The kernel does not say which inode a rename moves, so the mount looks the name up, if it has any file open for writing.
- `fsync` and `fstat` move the view, and drop the kernel's pages. Dropping them during `fstat` makes the kernel discard that
  reply as out of date and keep its old size. So the mount drops them only if the size is unchanged; otherwise the kernel does.
- A lost lock blocks every change to its file from that mount until its holder lets go. Failing only the descriptors that were open
  missed `flock FILE sh -c '... > FILE'`.
- Every write reads `/proc/PID/syscall`, since FUSE does not pass on `RWF_APPEND`. Asking only for writes at the end of the file would
  spare nothing: those are the usual ones. With the file kept open, on a machine at load 40, in turn with the old mount:

  | µs for each write, three runs | before | after |
  |---|---|---|
  | 512 bytes | 24, 24, 22 | 27, 26, 27 |
  | 4 KiB | 38, 34, 39 | 46, 36, 49 |

- One shortcut stays. The kernel turns a `stat` or `open` of a path into two requests, and the first one's answer serves for both.
  It used to serve any request of the thread's within 5 ms, so `open`, a barrier and `fstat` could miss a close. Now `/proc`
  must show that the look-up is part of such a call.

**The price** is a commit for each create and truncation, made under the kernel's lock on the directory.
[docs/benchmarks.md](170-benchmarks-up-to-0.2.0.md) has the figures.

**The judges** changed too. `twinfs check` records a mount's truncation as a change of its own, and models a save as written over
whatever the file then has, to the byte. Its contents say in every 16 bytes which save they are from, so a reader can name each save
whose end shows. A mix that no order of the calls explains is still a violation, and so is any mix or empty file from a rename or the Go client.
