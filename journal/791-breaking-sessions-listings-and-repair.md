# 791. Breaking the last changes to sessions, listings and repair

Five late changes were read by someone who had not written them, and then tried on real processes. The grid was made by 0.4.0 and upgraded node by node, with a link of 9 ms, on four shared cores.

## Found

- **[X5101](bugs/X5101-repair-prefers-a-full-store-to-a-slow-one.md): repair preferred a full store to a slow one.** One of a site's stores was marked slow, the other two were full, and 100 files had to be copied there.
  None moved for 32 s, until the mark had lapsed. With the fix all were copied within 4 s. That is one run of each.
  The case had a test, whose stand-in for the stores' client was kinder than the real one.
- **[X5100](bugs/X5100-a-file-from-mknod-has-a-writer.md): a file that `mknod(2)` made kept its lease.** It happened every time, and had nothing to do with centres.
  After the fix, 23 ways to make or write a file were each followed by `immutable on`, on a strict mount and on one that writes behind.
  One is still refused: a file that was made by `O_CREAT|O_RDONLY` and is still open. That loses nothing, and ends when it is closed.
  By the code, so is a file whose maker was killed in mid-`open`, or whose `mknod` the mount cannot tell from an `open`, until the kernel forgets it.

## Tried, and nothing found

| change | what was done | result |
|---|---|---|
| listing by names alone | 230,000 names of 255 bytes, then 60 calls of `seekdir`. Against 0.4.0's servers, eight at once, in a snapshot, in a frozen tree, and on a cut-off site. At name 200,000: another mount's changes, the loss of a site, a cut, a thaw | each name once, in order and with its type; every seek right |
| closing sessions | a mount with a lock was stopped while the primary synced slowly, was paused, or was dead with all the others | it ended within 2.8 s. The lock was free within 1.1 s, except with no server alive: that session is left to expire |
| runs ahead near the head | 12 users and 6,900 callers each saved a file and raced two renames of it. The primary had half its time, and was killed in one run and paused in another | 179,466 files, each with one winner and its own bytes; no error |
| a store's milestone | the stores went from 0.4.0 to this build, through a switchover, and back; then the leading site was killed | 0.4.0 read the slots, and the other site took over |
| repair round slow stores | a marked store was drained while its slowness came and went, and the primary was killed | 3,000 files were read back from that site's other stores |

Not tried: a lane that rests under a long queue, S3's listing of a huge directory, and disks from before 0.4.0, which `test/upgrades` opens.

A WebDAV listing of that directory took 50 s. A third of its names were dangling symbolic links, which the gateway follows; that this was the cost is a guess.

## Changed tests

- **The largest page** of a listing is as strictly bounded as before: at 1,024 with attributes, and by a new test at 8,192 without.
- **The test of large repeats** keeps every assertion. It no longer demands that the first eight uploads all be timed, which nothing promises.
- **The last day's new tests** were read for timing and chance, and none was found to depend on either. Those outside `test/` and `client/` ran 50 times each, but for one of 6 s that ran 12 times.
  Most of those with real connections or racing goroutines ran up to 24 times more under the race detector. No assertion failed. Two batches ran into the time limit that was set for all their runs together: the test of 6 s, and the stores' two under the race detector, which were then 1 s into a run.
