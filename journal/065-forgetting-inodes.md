# 65. Saves grew slower as a mount grew older

*2027-01-05.*

In two runs of half an hour on 8 crowded cores, the p99 of saves at 3,000 a second grew from about 100 ms to over 600. It did so with a
million files as with 100 million. The machine's other load had varied too, so the times alone proved nothing.

## Finding it

A gentler run measured what neighbours disturb less: each process's processor time, heap, goroutines and profiles, and the catalog's
queues. It had 31 rounds, each of 36,000 saves at 1,500 a second, reading them back, metadata calls, and `twinfs rm -r`.

Only the mounts grew. The kernel keeps every inode that it has met until memory runs short, and the machine had 125 GiB. It never learns
of files that another client removes. For each inode the mount holds a node and its attributes: about 300 bytes, with pointers. Every
garbage collection visits them all. Collections become rarer as they become longer, so the average cost hardly moves. But with few
processors to spare, saves queue behind each one.

At 1,500 saves a second that barely showed: p99 went from 26 to 36 ms. So the aged grid was given eight runs of 6 s at 3,000 a second.
Then **only its mounts were restarted**, and it was given eight more. Later a new grid, with the fix, was aged in the same way.

| after 1.1 million files | p99, the median run (and the range) | the writing mount's resident memory | the whole machine's load average |
|---|--:|--:|--:|
| as it was | 311 ms (186-495) | 774-948 MiB | 32-70 |
| the same servers, with new mounts | 44 ms (38-146) | 143-179 MiB | 26-101 |
| with the fix | 73 ms (53-151) | 176-180 MiB | 96-111 |

In round 27 the collector had 15% of the writing mount's processor time, against 2% in round 2. With the fix it had 2%.

## The choice

The mount asks the kernel to forget a node once 65,536 new ones have been made since it was last looked up (`FUSE_NOTIFY_PRUNE`). The kernel then
does what it would for want of memory, and keeps whatever is in use. No answer changes, since it may cache no name or attribute anyway. The
mounts, sampled after each round, never had more than 72,700 inodes (`twinfs_mount_inodes`). `test/posix` also passed with the limit set to 8.

**That needs Linux 6.18.** On an older kernel a mount still grows until the kernel wants the memory. Two ways that would work there were
reasoned about, and not tried:

- Invalidating names. That needs every file's name kept, takes the directory's lock, and also takes the name from a file that is in use.
- Keeping idle nodes in a form without pointers. That spares the collector but not the memory, and every request would have to pin its node.

[Entry 123](123-an-hour-and-220-million-files.md#thirty-minutes) has the half hour, run again.

## Wrong guesses

- Tombstones under queues that are read from their start. Scans were 1.4% of the primary's profile early, and 0.5% late.
- A backlog of settling or deletion. Dead copies never exceeded one round's worth, and no unsettled file was seen after a round.
- A leak in the servers. Their memory and goroutines were level, as were the sizes of the journal and the namespace.
- Four servers compacting at once, or the neighbours. They make single rounds slow, but did not make the trend.

From rounds 2-6 to rounds 27-31, the primary's processor time for a save went from 851 to 817 µs, and with the fix from 841 to 871. The followers' rose by 3 to 8%,
and with the fix by up to 27%. The stores' rose by 10 to 40%. They have no packs to rewrite at first, and the machine's load
differed, but neither was shown to be the reason. None of these runs was longer than half an hour.
