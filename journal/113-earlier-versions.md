# 113. Earlier versions

*2027-01-05.*

An overwrite destroyed the old contents at both sites at once, and the trash kept only what lost its name. Versions had to copy no bytes, cost
the main job under 5%, keep every transaction bounded by its request (rule 15), and expire without a scan (rule 9). The options that were not taken
were reasoned, not measured. [docs/versions.md](../docs/versions.md) is the user's view.

## Contents

| option | why not |
|---|---|
| move the old blobs to a new inode in the trash | It would have been one mechanism with no more code. But a blob's name, its checksums on the stores, its grants and the stores' indexes all have its inode in them, and a partial overwrite shares blobs between the two. |
| copy the file's extents | A save's cost would follow the file's size: a database has hundreds of thousands. |
| log what each save displaces | A save stays cheap, but reading an old version replays every later one, and a truncation must read all that it cuts. |
| **copy the root of the tree of extents, and then copy on write** | Taken. |

It is ZFS's scheme. Pages and blobs already had numbers that only rise, so "may be shared with a version" is one comparison with the newest. What the file
stops using goes on that version's deadlist, and is freed in steps once no version that old is left. So there are no reference counts.

A retired blob has a table and a tally of its own. Had it stayed among the file's, an old version that was single-site or lost would have made the file's newest
generation look so, and held up every append until it was repaired. Repair, the inventory and deletion all find blobs through one function, which looks in both tables.

Restoring puts the version's extents back into the tree, so it is bounded at 16,384 extents and 4,096 blobs, like a save. Making the old root current would be
constant, but pages would then come back from the deadlists, and birth times could no longer say what is shared.

A grant covers all of an inode's blobs, and their names can be guessed. So whoever could read a file now could have read its versions from a store. For a file that has had versions,
a store now also asks for the blob's checksum, which only a layout tells.

## Names

A log of every change to a directory would add keys to every create. Instead the inode is stamped with when its name and its contents began, and only endings are
recorded. A new file in a project costs a few bytes more, and no key. The trash's inodes stay as they were; a former entry is the index by directory that they lacked.
Former entries and versions use the trash's time, its clock, its share of the quota and its rule on who may see them.

That rule is narrow: the owner and whoever ended it. Modes of the time are not enough, since the directories above may have been closed then, and are not recorded.

## How many

One version for each save is unbounded. A fixed interval loses the second of two quick edits, which is the one that people want back. So there is a token bucket,
deeper for truncations than for appends, so that a busy log cannot use up what an accidental `>` needs. Appends keep versions too, or a rollback could not shorten a log.

A version counts for the bytes displaced while it was the newest, up to its size. Its whole size would charge a terabyte for a one-byte edit, and the exact figure needs the pages that a cut leaves unread.

Former entries outlast a file that is discarded, so at first a loop of making, deleting and discarding grew the metadata at any quota. Now a limit on files also allows 16 records for each,
and 65,536 more, and beyond that no file can be added until some expire. A file adds records at a bounded rate, so that bounds them all. Counting each as a file would let one busy log use up a small
limit. Dropping records would make a rollback wrong, and refusing removals would keep people from making room. Delegations ask the same question, and their overdraft covers it. The two numbers were reasoned, not measured.

## Putting a tree back

It is the client's work, made of ordinary changes, since one transaction could not be bounded. No change alters what the history says of an earlier time, so there
is no state to keep for an interruption. 1,393 steps took 0.4 s from a centre.

## Cost

`go test ./internal/meta/namespace -bench 'CreateAndSave|Remove'`, with a record for each change:

| | create and save: gets, puts, bytes, allocations | remove: the same |
|---|---|---|
| no project | 20, 10, 293, 113 | 14, 8, 200, 52 |
| in a project | 21, 11, 325, 116 | 17, 9, 236, 58 |
| with versions on | 21, 11, 341, 116 | 18, 11, 407, 68 |

On whole grids, `twinfs-test bench --workers 128 --dirs 64 --files 20000 --rate 1500 --keep`, with no project and with `twinfs versions on /`. The figure is the processor
time of all the grid's processes, in µs for each file saved and read back. The machine's load was over 100 on 32 cores, and runs that took turns differed by 30%
whichever the setting (off 1,091, 1,041, 811, 1,070; on 896, 757, 976, 1,035; flat out). So the two grids ran at the same time, under the same load:

| off | 1,501 | 1,566 | 1,618 | 1,515 | 1,682 | 1,687 |
|---|--:|--:|--:|--:|--:|--:|
| on | 1,525 | 1,588 | 1,626 | 1,541 | 1,665 | 1,625 |
| difference | +1.6% | +1.4% | +0.5% | +1.7% | -1.0% | -3.7% |

The median is +1%. The highest rate on a quiet machine was not compared.

## What went wrong

- A test that rolls random trees back and then forward found that the second rollback left files behind. They had been in the trash at its time, but were older than that,
  so they looked moved in. A file that comes out of the trash now counts as made then.
- The simulation, in its first 21 seeds, stepped the primary's clock back. Versions then ended a nanosecond apart, shared a label, and only one was listed. They now end a millisecond apart at least.
- `diff -r` of a tree under `@TIME` took 140 ms a file from a centre, as the kernel looks up every name of a path for every call. Remembering look-ups for five seconds, for each user, made it 25 ms.
- The mount's agent had to pass on renames and removals. That showed that it passed on any inode number that the mount's own session had given out, for any user. It now checks signatures.

## What is left

- Compaction rewrites blobs that versions share, and the old ones are kept without counting against a quota.
- So are the unused bytes of an upload, if a version is kept before compaction has rewritten it. Ten saves that each used one byte of a 1 GiB upload kept all ten blobs, and counted for 10 bytes.
  Charging them as the version is kept needs a scan of the file's blobs. A bounded scan can be evaded with many small blobs, or with a cut whose release is deferred.
  Charging a blob as it is retired is exact, but needs a new count for each version, and makes honest logs and databases pay for compaction.
- Modes and owners are not rolled back.
