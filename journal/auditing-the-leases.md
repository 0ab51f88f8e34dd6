# Auditing the leases, the cache of contents and the far site's commits

Someone who wrote none of them listed their promises, recorded warm clients through faults, and read the code.

## The record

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

## What reading found

The random load met none of these. Each now has a test that failed.

| what a client saw | why |
|---|---|
| old bytes after `fsync` | another open had moved the view, and the kernel had yet to drop the pages for it |
| old bytes after `fstat` | the newer generation was taken for that of the mount's own unanswered save |
| an `mtime` undone | a frozen writer's late save moved it |
| root's blocks in another private directory | the cache's folder could be a symbolic link |

No fault was found in the far site's commits, and no way to another user's cached bytes.

## Still open

- **While a `truncate` has yet to return, `stat` on its own machine gives the size from before it.** The mount's reply has the new size, and Linux 7.3 puts
  its own in its place. Across a cut that lasted 6 s, in which other machines saw the new size. Holding back the reply until the truncation
  is answered would not cure it (reasoned): the two replies then race, and FUSE does not say when the kernel has taken one in.
  *Since then* a `stat` waits for the truncation, and for 20 ms more unless the truncating thread is heard from (`mount/resize.go`). That leaves
  only a thread that is kept from running for longer, between its answer and the end of its call.
- **An unsaved store through a mapping [undoes a later write](range-leases.md)** from another machine.
- **No test needs two guards of the far site's commits:** a restarted follower's `owes`, and the comparison of a neighbour's boot. Without either, 600 seeds of chaos pass.
