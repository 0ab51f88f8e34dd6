# 92. The kernel still caches no names and no attributes

*2027-01-05.*

**Problem.** With every answer in the mount's memory, a `stat` still takes 85 µs and a small file's read 190: each step of a path is a trip from the
kernel to the mount and back. Time-outs above zero would spare those trips.

**Built, and removed in the next commit** ("Let the kernel cache names and attributes, as an experiment"). An answer from the cache was given a time-out of 37 ms
that ended within the lease, and a recall waited that out. So no name had to be dropped, which takes its directory's lock. Since a cached name skips the next
user's search permission and the mount's [guards](022-permissions-in-the-mount.md), only directories that are open to all took part. Absent names were not cached.

**Measured** at a centre 9 ms away, on a quiet 32-core machine, three runs each in turn.

| | local disk | without | with |
|---|---|---|---|
| small files read again, a second | | 1,670 to 1,960 | 1,560 to 1,940 |
| `import numpy, scipy.stats`, first, s | | 6.7 to 7.0 | 6.3 to 6.6 |
| ... again | 0.37 to 0.57 | 2.0 to 2.4 | 1.1 to 1.5 |
| `ls -lR` of 20,000 files, first; again, s | 0.15 | 12.6 to 14.6; 12.8 to 16.7 | 6.3 to 6.7; 7.5 to 8.3 |
| `git status`, first; again, s | 0.03 | 1.7 to 1.9; 1.2 to 1.4 | 0.9 to 1.0; 0.6 |
| `rsync -n`, after those, s | 0.19 | 1.4 to 1.7 | 1.3 to 1.6 |

It halves three of these. We expected it to help the first row too, and have not found out why it did not; nor why `ls` is no faster the second time.

**Choice: without,** though it is the slower, because we could not make the other sound. The kernel starts a time-out when the *caller* wakes, and counts in ticks that stop
while the machine is suspended. A caller that waits long for a processor, as under a cgroup's quota, so leaves a name good after its recall was answered, and an open then misses a
close. A margin makes that rare, and not impossible. Invalidating the name instead unhooks it from every working directory below, and a frozen mount cannot do even that.
(Reasoned from the kernel's source; not provoked.) Recalls also took up to 50 ms longer.

**Also tried:** polling `/dev/fuse` for 100 µs before sleeping, to spare the mount's waking. It was slower: 1,110 to 1,320 files a second, against 1,400 to 1,710.
