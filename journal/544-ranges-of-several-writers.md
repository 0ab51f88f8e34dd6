# 544. The ranges of a mount's several writers

*2027-01-10.*

**Problem.** A write that follows no pattern waits for a commit, and four ranks on a mount were no faster than one. A block of a 3-D array guessed into its neighbour at the end of each plane.

| 28 ranks on seven mounts write records of 47 kB, MB/s, as in [540](540-tools-wait-only-for-their-commits.md) | uneven | even |
|---|--:|--:|
| before | 17 | 19 |
| a mount's writers ask at once, and share the allowance for guesses | 17 | 169 |
| they ask in turn again, and each asks for the others' queued writes | 41 | 249 |

**A wrong guess.** We took the mount's one request at a time for the limit. But the kernel sends a file's writes one at a time, and would do so for any that lengthen it even with `FOPEN_PARALLEL_DIRECT_WRITES`. So that change was taken out.
The queued writers' system calls show their ranges, and the request now has those as guesses.

**A cliff that nobody had listed.** Even records were as slow, when a mount's ranks were not neighbours. Each asked for 1,024 ranges, a lease holds 2,048, and a full one is saved: 1,101 saves for 8,400 writes. They now share the 1,024.

**What stands in the way of 70 MB/s.** Each rank has one write outstanding, so four records for each commit give 77 at best. We counted 2.9 for each request, and 23 ms between requests.
A rank can probably take the kernel's lock again before a woken one has run, and so asks alone. More needs writes that are ordered by their saves, which [90](090-range-leases.md) rules out as a default.

**Two strides.** A pattern is now runs of equal blocks, which may repeat at a second stride. Only a first plane is overshot. Eight ranks' blocks of 134 MB made 1,473 requests before, and 340 after.

With [lists of ranges](530-lists-of-ranges.md) too, writing those blocks went from 12.3 s to 6.1, and reading from 8.1 s to 3.4. The eight ranks spin while they wait, and took most of the four cores.
So the goals of 3 s and 2 s are missed here, and have yet to be tried with a core for each rank.

**Later.** [651](651-tools-and-centres-the-table.md) measured both causes. The ranks' spinning was a wrong guess.
