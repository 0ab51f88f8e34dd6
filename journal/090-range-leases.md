# 90. A file with several writers

*2027-01-05.*

**Problem.** Overlapping writes of two mounts took effect in the order of their closes. Parallel HDF5 has one rank fill a chunked
dataset with zeros, which other ranks then overwrite with no sync between: 15 runs of 20 left the zeros.

**Design.** A mount buffers bytes only under a lease on their range. A write, truncation, `fallocate` or `utimes` from elsewhere is put aside
until the holder has saved and ended its lease. So no two mounts ever have unsaved bytes whose order matters.

| question | chosen, and why |
|---|---|
| Where are the leases kept? | In the journal. In the primary's memory a grant would need no commit, but a new primary would have to stop every overwrite in the grid for a term, and could not check a late save. |
| How is a late save checked? | Against its lease. One that has lapsed is in nobody's way, and every later save cuts its own ranges out of it. The fingerprints that mapped pages use need the layout from before each write, and change when a file is compacted, so a failover could have failed a `close`. |
| Is the lease a callback? | No. A callback is asked for after the answer, which would add a trip to every new file. Recalls go to the session, and the change that began the lease shows, as a renewal would, that none has been missed. So a small file needs not even a cache lease. |
| Must an idle holder renew? | No. It is waited for 1.5 s from the recall, and for up to a minute while it keeps speaking, since its save may be large. Only to buffer *more* must it have heard from the primary within a second. |
| When is the first writer recalled? | At the second's first write, not its open. Nobody can tell the difference, and an open stays a read that the near site answers. |
| What does a recall take? | All the holder's ranges in the file, by one save. Giving back single ranges would spare some saves, and needs far more state. |
| How do disjoint writers stay quick? | A handle that writes in order or at a steady stride asks for eight times what it has written so far, and gets what is free. IOR hard's pattern takes at most 8 requests for 2,000 writes. |
| Do appends need a lease? | They need no range, and never recall each other. But the plan was for them to need nothing, and then a buffered append would survive a later truncation, as of a log that is rotated. So they take a right that any number can share. |
| And the Go client? | Its writes take effect together, at `Sync` or `Close`, which a recall would break. So it takes no lease, and its save recalls others'. |

A recall usually overtakes the grant when writers contend. So the call that began a lease always makes its write before the recall is answered.
A later request for more is not waited for: it may be queued behind the very change that caused the recall.

**Measured,** on a busy machine at 9 ms. IOR with four ranks on four mounts at both sites, in MiB/s: the median of three passes, in three
runs that alternated with a build from before all leases.

| | before | after | ratio |
|---|---|---|---|
| easy: a file each, 1 MiB writes | 714, 591, 681 | 726, 710, 715 | 1.02, 1.20, 1.05 |
| hard: one file, strided writes of 47,008 bytes | 698, 638, 666 | 531, 487, 484 | 0.76, 0.76, 0.73 |

The first pass of IOR easy, on a new grid, was at 0.89, 1.02 and 0.81. Medians from open to close at the primary's site, in ms, against the
commit before:

| 100 bytes written to | before | after |
|---|--:|--:|
| a new file | 10.7 | 10.5 |
| a file opened with `O_TRUNC` | 21.0 | 20.8 |
| an existing file, in place or appended | 11 | 21 |

The last is the price: the first write to an existing file waits for a commit. Two mounts that take turns at one byte pay 22 ms a write.

Stores through mappings have [a lease of their own](094-mapping-leases.md).

## Later: the minute belongs to the change that waits
It belonged to the recall. A modified client could say that it had stalled, or exchange its lease for another, and the next recall had a new minute, without end.
Now each change remembers when it first recalled from each session (`leases.Wait`). We chose that over making the exchange take its turn, which a mapper's changes cannot do.
It is for each session, so that a holder is not charged for the time that others took.
