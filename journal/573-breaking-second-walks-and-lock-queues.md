# 573. Breaking the second walks, the lock queue and the lists of ranges

Someone who wrote none of it read the changes for issues 62 and 64, and ran short checks against real processes, as root, with a round trip of 4 ms.
No byte was lost, and no lock had two holders. All four bugs were in the walks of [541](541-outside-the-kernels-locks.md):
[X4720](bugs/X4720-an-early-answer-about-another-directory.md), [X4721](bugs/X4721-a-call-sent-round-twice.md),
[X4722](bugs/X4722-a-change-made-halfway-along-a-path.md) and [X4723](bugs/X4723-giving-way-to-a-killed-program.md).

## What was run

Each run took 8 to 35 s. The faults were a killed primary, a frozen primary, a frozen mount and a frozen store, in one run.
The upgrade took a grid of 0.4.0 to this build, all metadata servers and half of the stores, under an old mount and two new ones. It was not finished.

| check | calls | also under | found |
|---|---|---|---|
| 12 programs with their own names in shared directories, by links, `..` and repeated names, with signals, each against a model | 53,000 | faults, upgrade | X4720, once |
| 16 programs on the same few names: tokens are conserved, a lock file has one holder, only a local disk's errors come | 2,300 that succeeded | | |
| one sequence of `chmod`, extended attributes, links and writes, spread over mounts, against a local directory | 11,000 | upgrade | |
| `flock` and `fcntl` locks on counters, waiting, polling and interrupted | 13,000 | faults, upgrade | |
| attributes of new files of up to 8 MiB, and logs with copied descriptors, seen and changed from other mounts | 1,100 files | faults, upgrade, all stores frozen | |
| strided and scattered overwrites and reads of files that stay open, against a model | 220,000 reads | upgrade | |
| renamers and lockers killed, and then their tree removed and their lock taken | 10 rounds | | X4723 |

## What was learnt

- Random renames almost never met X4720. A name that the mount has changed has a count of changes, which differs between the two directories and so voids the answer by luck.
  It shows at once when the files were made elsewhere.
- No mount of `twinfs up` as root makes a second walk, since their kernels check permissions. A check needs a mount with `--default-permissions=false`.
- With every store frozen, another mount's `stat` of a new, open file took 1.7 s, and showed the right mode and time. The reason for that wait was not traced.

## Read, and found sound

A queued lock request against its own retry; spares against the owner's other threads; a buffer that is freed during a write to the spool; a list of ranges that is repeated at another store; the pairing of a repeat's receipts.

## Not tried

Several users, cuts between the sites, relays, a full spool, slow stores that make uploads repeat, and the race detector on real processes. It was not confirmed that a compaction moved an open file's hold during the reads.
