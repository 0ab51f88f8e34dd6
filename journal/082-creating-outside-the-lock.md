# 82. Creating outside the directory's lock

*2027-01-05.*

**Problem.** The kernel holds a directory's lock until a FUSE `CREATE` is answered. A create that is committed first therefore holds one
mount to 106 files a second in a directory, however many programs are waiting. [A hold](083-directory-leases.md) does not help where several
mounts fill one directory.

| way | round trips | one directory, 512 writers | sound? |
|---|---|---|---|
| commit in `CREATE`, under the lock | 2 | 81 to 83 a second on a mount, measured | yes |
| the mounts share a right to create, and the first write waits | 2 | not built | yes, but every miss, listing and `O_EXCL` must first reach every mount that shares it |
| the same, and the write does not wait | 1 | not built | no: see below |
| answer `CREATE` with `ESTALE`, and wait in the second walk of the path | 2 | not built | only if the path has a step to wait in, and it uses up the kernel's one retry |
| **decline `CREATE`, and wait in the `OPEN` that follows `MKNOD`** | 2 | 3,900 a second on two mounts, measured | yes |

A file system that lacks `CREATE` is sent `MKNOD` under the lock, and `OPEN` after the kernel has let go of it. The client numbers inodes, so it
can answer the first at once. The second waits for the commit, and any failure reaches the program from `open`. This gives all that the
shared right would, with no lease, no recall and nothing promised early. It serves `O_EXCL` as well. So the shared right was not built.

**What it needs.**
- `/proc` tells an open's `MKNOD` from `mknod(2)`, after which no `OPEN` comes. When it cannot tell, the `MKNOD` waits, as `CREATE` did.
- A look-up of a name that is being made waits for the outcome.
- Every create is exclusive. One that loses a race returns `ESTALE`, and the kernel follows the path again and opens what it finds. It does that
  only once, so if the name is free again by then, it is reserved. Reservations had let regular files through; now they let nothing.
- One more request from the kernel for each file.

**Why not one trip.** If neither the open nor the write waits, two mounts can each make the name and write to it within one trip of each other.
A program that knows which came second, by a message of its own, expects the second's truncation to erase the first's bytes. The primary may
hear of them in the other order, and could only guess or fail one of them. A local disk does neither.

## Later: the second try may end at another name

Racing calls once got `ESTALE` from an open that creates, just after a failover. We first suspected [stale steps](063-changes-after-stale-look-ups.md),
but a new primary served within 2 s, and answers turn stale only after 4. The second try reserved only the name that the first had lost. If a symbolic link
had led there and was then removed, the second try ended at the link's own name, unreserved, and could lose again. Now it reserves whichever name it finds free.
A test of that race failed 8 of 11 runs before, and none of 11 after. That it was also the first failure's cause is inferred.

A look-up now also asks whether it belongs to a second try before it waits, since a failover can outlast the record of that. No test covers this.

A call whose first `ESTALE` came from a stale path got no reservation, so one lost race after that reached the program. [Now it does](120-the-last-try-and-the-flag.md).
