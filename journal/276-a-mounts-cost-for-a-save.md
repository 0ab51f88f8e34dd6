# 276. A mount's cost for a save

*2027-01-08.*

**Problem.** A mount and its program take about half of the processor time of a small save. With 256 writers in 16 of its own directories, on four busy cores, one mount took about 400 µs and 245 allocations a file.

The profile is flat but for system calls, which are 35%. The reply that wakes a caller is half of those, and reading the caller's system call at `MKNOD` is a fifth.

| change | share of the mount's profile, before | after |
|---|--:|--:|
| The directories that a user has followed are a sorted list. Each change used to walk and sort a map. | 3.3% | 0.7% |
| Look-ups and creations find their rows in the table of operations without reflection. | 4.4% | 0.4% |
| *Rejected:* [grow a saver's stack in one step](patches/276-grow-stack.patch). | 3.7% | 2.5% |

Each is from one pair of profiles. The whole cost moved less than its noise: 418, 415 and 377 µs before, and 363, 414 and 400 with all three.

**Not possible:** `CREATE` under a hold and `MKNOD` elsewhere, which would spare one request and that reading. Once `CREATE` has been declined, the kernel never sends another.

**Not built:** saving on the goroutine of the close, which would spare two wake-ups. A save must go on when its caller is killed.

`TestWhatASaveCostsAMount` now fails if a save takes a second request, or many more allocations.
