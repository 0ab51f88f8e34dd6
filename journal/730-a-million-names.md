# 730. A million names

## The problem

[On 41 machines](680-where-the-time-goes-in-0.5.0.md), `ls -f` of a million names took 32 s, `ls -l` had not ended after 60, and `rm -r` removed 540 in 15 s.
Time should grow in proportion to a directory, and [488](488-a-directory-by-the-page.md) had stopped at 100,000 names. **The guess was a cliff, where the cache evicts what is about to be used. There is none for these tools.**

## Figures

An ordinary user at a centre, 9 ms away, runs each command on a new mount, as `test/caching/measure.py huge` does. The files are empty. The grid shared four cores with it, on a busy machine. These are seconds, of one run unless several are given.

| | 10,000 | 100,000 | a million | it waits for |
|---|--:|--:|--:|---|
| `ls -f`, before | 0.30 | 2.4 | 24.5; 26.8; 22.5 | one page after another |
| ... after | 0.39 | 2.3 | **7.8; 7.1; 6.9; 9.4** | |
| `find`, before | 0.31 | 2.4 | not run | the same |
| ... after | 0.38 | 2.1 | **7.7; 10.9** | |
| `du -s`, before | 1.4 | 13.6 | 197, beside builds | two requests of the kernel's for each name |
| ... after | 1.5 | 15.2 | 151 | |
| `ls -l`, before | 3.9 | 45.6 | not run | nine such requests |
| ... after | 4.3 | 42.6 | 455 | |

- **A page took 24 ms:** 9 for the trip, about 12 at the server and 3 in the mount. The server reads each file's inode and its writers, and seals a grant.
- **`du` of a million asked the servers 979 times,** which is once for each page. It reads 100,000 names at a time, and their pages take 87 MB of the cache's 201. With 400 bytes in each of 300,000 files it asked 300 times.
- **`ls -l` asked 12 times for 100,000,** since the next page is fetched ahead. It makes a `statx` and two `getxattr`s for each name, each by a path of two names. At 45 to 50 µs a request, that is all of its time.
- **`rm -r` takes 17.5 ms a name,** among 10,000 or a million, which is one commit. For anyone but the directory's owner it takes 26.5, since they get no [watch](224-watches.md), and each look-up is a trip.
  By the code, so does the owner after the 16,384 names that a watch lists. A million would take 5 to 7 hours, against 77 s for `twinfs rm -r` on the 41 machines.

## What was changed

Beyond the cache's size, each page's attributes could only evict an earlier page's, and everything else. So once pages in which nothing has been looked up fill seven eighths of the cache,
the listing goes on without them. It then asks for 8,192 names at a time, and keeps none. A server of 0.4.0 gives 1,024. The rule has no state of its own, and one look-up among those pages ends it.

It needs no guess about the program. A lower bound would make `ls -f` quicker again, but `du` reads 100,000 names before its first `stat`, and then needs them all. Of the 7 s, those first 200 pages take about 5.

## What is left

**Look-ups in no order, in a directory that does not fit, cost a trip each.** Just after a listing, a `stat` at random took 0.13 ms among 100,000 names, and 9.1 among a million.
That would meet `cp -r`, which reads all names and then goes by inode number, if the files were not made in the order of their names.
An entry is charged 870 bytes, of which 170 are its encoding. Pages that stayed encoded, with no grants, might hold a million names in the same room. That was not built.

Only fewer requests would speed `ls -l`. In [an immutable tree](642-reading-cell-by-cell.md) the kernel keeps the answers.
