# 488. A directory by the page

## The problem

The cache kept only a directory's first 32 pages. Each name beyond the 32,768th cost a round trip, even just after a listing had passed over it.

## What was chosen

Pages are bounded only by the cache's bytes. They are kept in order, and found by a binary search. There are three ways for one to come:

- A listing brings each of its pages.
- Every 64th miss brings one. It is by turns the next of the listing's own pages, which a later listing can use, and one that starts at the missed name, which alone is sure to help in a huge directory.
- A page that has answered 64 look-ups brings the next. So a pass in order over a directory that does not fit misses only at its start.

Look-ups at random in such a directory still miss, and waste at most a page for 64 of them.

## Figures

`test/caching/measure.py huge`, at a centre 9 ms away, on a cold mount of a quiet machine. These are seconds: the median of three runs, and the worst.

| entries | `du`, before | after | `ls -f`, before | after |
|--:|--:|--:|--:|--:|
| 10,000 | 1.6 (2.0) | 1.5 (1.5) | 0.27 (0.47) | 0.25 (0.28) |
| 100,000 | stopped at 20 | 16.2 (16.8) | 1.6 (1.9) | 2.1 (2.8) |

An earlier study let that `du` finish, in 683 s. A million entries were not run. A directory of ten times the cache's size is tested only in package `cache`.

## Costs

A plain listing now brings attributes and layouts with every page, and not only the first 32. One of over about 200,000 names evicts all else that is idle.
Widening only once pages had been used was considered. But `du` reads 100,000 names before its first `stat`, and then goes by inode number, so it would have missed for most of them.
