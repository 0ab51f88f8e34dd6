# 45. Loading a hundred million files

*2027-01-04.*

The first loader wrote a sorted run for each project of 100,000 files, merged the runs on one goroutine, and copied the
database three times. Ten million files took 2 min 14 s. A hundred million would have needed over 20 minutes, and scratch
space for every key uncompressed.

No merge is needed. A project is one session, so its inodes are consecutive, and so are its copies' serials. In each large
table its keys therefore follow those of the project before. Each worker now writes finished tables for a few projects,
Pebble takes them all at once, and the four servers share them by hard links. The few other keys go through a memtable.

A hundred million files take about 4 minutes on 32 idle cores, and took 8 on a busy machine. The profile is flat: 60% is
the real rules, and 16% the collector. Stamping out copies of one project's keys would be faster, but it would have to know
every format. As it is, the counters for quotas were filled with no change here.

The names have a random stream of their own, so `twinfs bench meta --loaded` can work out any file's path without asking.
A sample of paths was the alternative. It was not tried: any sample small enough to gather would fit in the cache.

What this does not give is a tree that has aged: all the keys start in the last level.
