# 490. The kernel keeps snapshots

## The problem

With [486](486-snapshots-in-the-mounts-cache.md), a snapshot is as quick as the live tree, in which each step of each path is a request to the mount. A snapshot never changes, so the kernel could answer. But it answers anyone, and asks nobody.

## What was chosen

The kernel is lent names, absences and attributes for up to 5 s. It keeps listings and pages for as long as it likes, since each needs an open, and every open reaches the mount. `kernelcache.Loan` has the rules:

1. **A snapshot's own name is never lent.** A path through it fails as soon as the snapshot is deleted, or its user is shut out.
2. **A name is lent only if anyone in its directory could look it up.** The directory, and a subdirectory that is found, must be searchable by all and have no extended attributes.
   That is waived if the mount has one user, or the kernel checks permissions by the groups that the servers use. Nothing is lent in a sticky directory.
3. **Nothing is lent beyond 5 s from when every user who has been inside was last known to be allowed in.** Quiet users are asked about in the background.

A possibly stale answer is not lent. A flag on the path into a snapshot covers all its nodes, as the kernel may skip the steps between.

## Terms, and not recalls

*[Entry 571](571-breaking-reads-and-small-saves.md) has since added the emptying. The terms remain, for a mount that is frozen or cut off.*

The plan was to lend for ever, and to empty the kernel's cache at a revocation or a deletion. That was not built, for three reasons, all reasoned:

- A frozen mount can send nothing, so the exposure would have no bound.
- Emptying is not enough. A user who is still allowed refills the cache for one who is inside and is not. Rule 3 is needed either way.
- The mount would have to remember every absence that it had lent. And before Linux 6.2 the message detaches a directory, which breaks `getcwd` in it.

So **a program that is already inside can see names and attributes for up to 5 s** after it is shut out, or the snapshot is deleted. The mount's own memory allowed just that in 0.4.0. It can open nothing.
A term starts when the kernel takes the reply, so a pause at that instant adds its own length. The price is one look-up for each name in each 5 s.

"As open as the top" was the first form of rule 2. It lets a process that has changed its user inside a tree of mode 0750 see what the modes forbid. So trees that are closed to others gain nothing on a centre's shared mount.
A user who has been shut out stops all lending of that snapshot on that mount, until the kernel forgets its nodes.

## Figures

The method is that of entry 486: warm milliseconds, the median of three runs and the worst. The first two columns were run in turn, beside a load of saves on other cores. The last two are from an earlier series without that load.

| | no loans | loans | loans, unloaded | ... after a pause of 6 s |
|---|--:|--:|--:|--:|
| `import numpy` (local: 109), by the full path | 473 (588) | 384 (413) | 295 (301) | 309 (363) |
| ... through a bind mount | 285 (316) | 177 (190) | 180 (180) | 247 (261) |
| `ls -lR` (local: 23), by the full path | 1,992 (3,245) | 1,017 (1,472) | 779 (826) | 810 (883) |
| ... through a bind mount | 653 (745) | 119 (159) | 127 (139) | 194 (224) |
| `cat` of the sources (local: 25), by the full path | 326 (388) | 175 (183) | 179 (220) | 230 (1,627) |
| ... through a bind mount | 222 (251) | 105 (114) | 127 (1,269) | 175 (937) |

The three figures near a second for `cat` are from the run in which the host kept the machine waiting.

As multiples of a local disk's time, `ls -lR` takes 34 by the full path and 5.5 through a bind mount, where the aims were 50 and 10. The import takes 2.7 and 1.7, and misses its aims of 2.1 and 1.2.
The full path here has three steps that are not lent. Every open, flush and release is still a request.

## Checks

`TestWhatTheKernelKeepsOfASnapshotLetsNobodyIn` has two users on a real kernel, with and without its checks. It fails without rule 2, and if rule 3 counts only the caller.
The simulated kernel honours the terms, but has no cache of listings, and one user. No test freezes a mount with a loan out, and no older kernel was run.

## What `twinfs immutable` needs of the stored format

- **A mark in a directory's inode that names a snapshot.** A look-up of that directory then answers with the snapshot's top, as one of `.twinfs-snapshots/NAME` does. Setting or clearing the mark writes the inode, and so recalls the name. Rule 1 makes paths find the change at once.
- **Snapshots of a subtree,** taken by its owner, unlisted, and outside the project's limit on their number. The record needs its top, which is now always the project's.
- **A way to refuse changes below the mark without a climb or a walk,** since handles, gateways and hard links reach live inodes directly. Reads stay right without it, but a change would be accepted and unseen until `off`.
- **A time of thawing in the record,** after which answers are flagged, and from which the snapshot expires. `snapshots.Touched` must then touch the `SnapshotSubject` for that write too.

The mount would need `live.lookup` to hand such an answer to the tree of snapshots. It refuses one today. A mount of one frozen tree could also do without opens, flushes and questions about attributes, which are most of what is left above.
