# 551. The day of last reading

## The problem

Nothing recorded a read. No server sees most of them, since mounts cache opens and contents.

## What was chosen

Clients report, and the primary stores the day in a transaction of its own. `namespace/reads.go` has the rule for what is shown.

**The day is a field apart from `atime`.** Otherwise a read would change what a snapshot shows, or keep an image each day. It has the time of the day's first read, not midnight, so that `atime` is not before `mtime`.

**Setting `atime` is dated.** A report comes seconds late, and must not undo a `touch -a` that followed the read. The same date decides whether the two facts below apply to a file.
The `ctime` would have served, but a `chmod -R` would then have made every old file look unread since it was made.

**Old files** go by one key, which says when the upgrade was finished. Before that `find -atime` refuses to run, as its answer would delete data that is in use.

**A snapshot or an immutable tree marks only its top,** and a file's attributes are found by a climb. The other way was a daily walk that writes every file.
One look into the snapshot of a project of 100 million files would then cost 100 million writes. A move takes the mark along.
The runbook's nightly backup enters a snapshot, and would have kept every project warm for ever. That was found only after the first version had been committed, and is why mounts have `--for-backups`.

**Cached attributes are corrected, not recalled.** The primary tells those who have callbacks, waits for nobody, and stops at 16,384 words for a transaction.
Two other ways were rejected by reasoning. Asking again about any old `atime` once a minute would cost Python a round trip for each source file, since it only ever reads the compiled ones. Asking in the background still gives one old answer.

**The primary answers a report before it is stored,** and stores 256 files at a time with 4 ms between. With 9 ms between the sites that is under 20,000 a second, or 1.5 billion a day.

`du --by-age` shares the survey of [550](550-immutable-trees.md). A scan of all inodes would be quicker, but could not be given to an ordinary user or be limited to a path.

## Figures

`test/caching/measure.py large` ran once, on four busy cores. `du --by-age` took 0.19 and 0.16 s for 300,000 files that were in memory. A tree on disk was not timed.
Beside a reading of 60,000 files, saves had a median of 20 ms and a 99th percentile of 77 ms while the reads were noted, and 36 and 92 ms when the same reads were no news. So any cost was below that machine's noise.

## What it costs

- An inode that has been read grows by up to eleven bytes, and one whose `atime` was set after it was made by three.
- Once any tree has been entered, a server climbs to the root for a file that has not been read today, once for each request. This was not timed.
- `salvage` goes by the inodes that a lost history wrote. So it lists a file that was only read there, if the grid has changed it since.

## What is left

- A file with several names takes a tree's mark only in listings, and by its first name. So mounts report such files singly too.
- Nobody is told when a tree is marked, so a mount's cached attributes of the present can lag then.
- The simulation has reads noted under its faults, and judges only that contents stay right.
