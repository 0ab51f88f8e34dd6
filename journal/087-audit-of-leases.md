# 87. A review and an audit of the leases

*2027-01-05.*

## Reading the leases afresh (2027-01-05)

**Problem.** [Leases](084-cache-leases.md), [holds](083-directory-leases.md) and [the new way to create](082-creating-outside-the-lock.md) had been tested only
against their author's own doubts. The model had found no old answer in a cache, and a second reading found none either. The faults
were where two mechanisms meet. Each was shown by a test before it was fixed.

| fault | cure, and what else was weighed |
|---|---|
| With five mounts making and removing one name, 76 of 637 plain opens gave `ESTALE`. Two sessions could reserve one name, and each kept the other out. | The second waits. |
| A few still did through `openat2`. The kernel looks a name up twice if it knew it for another file, and the try had ended at the first. | A try lasts until its `OPEN`. |
| Callers outside the mount's process namespace all have the number zero, and ended each other's tries. | Theirs go by name, for two seconds. Any look-up may then reserve the name in vain. At five seconds each, that starved other mounts' creates, so an unknown call's reservation lasts 250 ms. |
| A change that had waited for a reservation failed with `EBUSY` if the directory was held by then. | One loop meets every obstacle, in any order. |
| A killed program's change, put aside for a recall, took effect after its lock had passed to another machine. | An unlock waits for the changes that its user has abandoned. Ordering by inode at the primary would miss a lock file that guards other files. Ordering behind all of a user's waiting changes would slow every unlock. |
| A frozen reader could delay a holder's new file beyond the hold's grace, so that a third machine missed it. | A hold outlasts the changes that wait for its directory, by a lease at most. Queueing `EndHold` on the directory instead would put the holder's files behind it. |
| A hold showed as free a name that was reserved, or whose `MKNOD` had been answered but not yet queued. | Both count. |
| An `EndHold` meant for another's hold could end the session's own new one, with no recall. | The holder says when it is vacating. |
| Unread verdicts grew without limit, and one request could hold the table's lock for millions of subjects. | A client that is far behind is revoked; the lock is taken for each step; accounts have a rate. |

**Wrong guess.** The repeated look-up was taken for the cause of the first row. It was the smaller one.

**Left.** Where callers cannot be told apart, another's look-up between `MKNOD` and `OPEN` takes away the maker's right to write to a file
whose mode forbids that. More than sixteen reservations in one directory displace the oldest, whose open may then fail.

## Auditing the leases, the cache of contents and the far site's commits (2027-01-05)

Someone who wrote none of them listed their promises, recorded warm clients through faults, and read the code.

### The record

Five mounts (both sites and a centre, two with `--cache-dir`) and both gateways worked while sites and servers were killed, paused, wiped and
cut off, one way or both, and the lease was switched over. Mounts were frozen and killed, and half of their cached blocks were damaged before they
returned. The recorder and judge share no code with the project's.

| promise | how it was judged |
|---|---|
| No unflagged answer is older than a confirmed change, or than an earlier answer | contents, names, listings, links, sizes, times and attributes, also through held descriptors after `fstat` and `fsync` |
| No confirmed file is lost, whichever site wrote it | all were read back from each surviving site, then `fsck --verify` |
| Overlapping writes and truncations keep the order of their calls; only a fault fails a `close` | one thread wrote a file through three mounts, and closed them in any order |
| A file made in a held directory is seen by anyone who looks | another mount listed it before the first write |
| Damaged cached blocks are never served | every read's bytes were checked |
| Errors and flags occur only where [the table](../docs/promises.md#what-happens-when) allows | |

Five runs had 444,000 calls through 38 stories, 31,000 of them on 3,454 shared files. Nothing was lost or out of order, and no contents were old.
**Two answers of `stat` had an old size:** see the end.

A primary that read from its own last commit went unnoticed by this load, until reads were added that follow another mount's `close` at once.
Only the last two runs have those. The exact simulation missed it too, and now catches it.

### What reading found

The random load met none of these. Each now has a test that failed.

| what a client saw | why |
|---|---|
| old bytes after `fsync` | another open had moved the view, and the kernel had yet to drop the pages for it |
| old bytes after `fstat` | the newer generation was taken for that of the mount's own unanswered save |
| an `mtime` undone | a frozen writer's late save moved it |
| root's blocks in another private directory | the cache's folder could be a symbolic link |

No fault was found in the far site's commits, and no way to another user's cached bytes.

### Still open

- **While a `truncate` has yet to return, `stat` on its own machine gives the size from before it.** The mount's reply has the new size, and Linux 7.3 puts
  its own in its place. Across a cut that lasted 6 s, in which other machines saw the new size. Holding back the reply until the truncation
  is answered would not cure it (reasoned): the two replies then race, and FUSE does not say when the kernel has taken one in.
  *Since then* a `stat` waits for the truncation, and for 20 ms more unless the truncating thread is heard from (`mount/resize.go`). That leaves
  only a thread that is kept from running for longer, between its answer and the end of its call.
- **An unsaved store through a mapping [undoes a later write](090-range-leases.md)** from another machine.
- **No test needs two guards of the far site's commits:** a restarted follower's `owes`, and the comparison of a neighbour's boot. Without either, 600 seeds of chaos pass.
