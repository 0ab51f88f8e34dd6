# Reading the leases afresh

**Problem.** [Leases](leases.md), [holds](directory-holds.md) and [the new way to create](creating-outside-the-lock.md) had been tested only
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
