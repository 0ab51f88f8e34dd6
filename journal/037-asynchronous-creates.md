# 37. Asynchronous creates without a lease

*2027-01-04. Superseded by [entry 83](083-directory-leases.md).*

## Plain creates are answered by the mount (2027-01-04)

The kernel holds a directory's lock during a create. With each create committed first, a new small file
took three round trips (34 ms), and one directory took 87 files a second. A creation without `O_EXCL`
need not be safe before `close`, so two ways of answering sooner were built.

- **At the primary** (commit ab372e9). It replies as soon as it has numbered the change. The client keeps
  the change in flight, and so sends it again after a failover. The save follows on the same stream.
- **At the mount** (kept). The kernel's look-up just before the create brings a *vacancy*: the name is
  free, the caller may take it, and the file would get this owner, group and mode. The mount numbers the
  inode. The creation goes inline with the first save, or goes alone after 10 ms. Nothing is reserved: if
  the name is taken by then, the handle opens that file, as `O_CREAT` would have.

Single runs of 2 to 4 s on 32 cores, 9 ms round trip, files of 4 KiB (census sizes for one writer):

| | at the primary | at the mount |
|---|---|---|
| one writer, lease site, p50 | 13.4 ms | 12.8 ms |
| one writer, other site, p50 | 33.1 ms | 22.4 ms |
| 512 writers, one directory, one mount, lease site | 680 files/s | 1,260 |
| the same from the other site | 92 | 1,291 |
| four mounts sharing one directory | 2,315 | 4,323 |
| primary's processor time a file, in that last case | 1,043 µs | 597 µs |

The primary's answer still crosses the link for half of the clients, under the directory's lock, and that way
takes two transactions where the mount's takes one. Sharing a directory costs the mount's way nothing, as there
is nothing to recall.

### What it costs

- Other machines see a file that is held open about 20 ms after `open` returns.
- Any request of this mount's that could show the file to be missing (a look-up, listing, rename, lock, or a
  change to the directory) first waits for the creation. `fstat` does not, since nearly every program calls it.
- The loser of a race for a name sees its `st_ino` change. SQLite takes that for a moved file (from its
  source; not tried), so `O_RDWR` without `O_TRUNC` still commits first.
- `O_TRUNC` must not always empty a file that won the race. We first applied it whenever the name
  turned out to be taken. That lost data: a maker whose creation was overtaken wiped the range that a later opener
  had saved. Never applying it was wrong too: a file renamed into place kept its tail. So it is withheld only from a
  *joinable* file, which was made under that name with neither `O_EXCL` nor `O_TRUNC`.

### Delegating a directory's names

With creates answered at the mount, one directory stopped near 1,300 files a second: the look-up was still a
question to a server under the directory's lock. So a directory is now delegated to the mount that made it, for
as long as nobody else has made a name there. That mount knows every name that it has made, and under the lease
of [entry 32](032-path-leases.md) says by itself that any other name is absent. The first name from
anyone else clears a flag in the directory's inode, which recalls the lease, once and for good. So mounts that
share a directory lose nothing, and gain nothing.

One directory then took 2,400 to 3,200 files a second, from either site, in three runs.

**Later.** The flag [moved out of the inode](059-one-off-stalls.md).

Delegating a directory that another made would need its whole listing, and a way to hand it back and forth. That
was not built: a job nearly always makes its own output directory.

**Later.** All of this is gone, for giving other machines wrong answers: see [entry 73](073-only-written-bytes-wait.md).

## An open that has lost a race reserves its name (2027-01-04)

The kernel turns `open` with `O_CREAT` into a look-up and a create, and the reply to a create must be a regular file. If another
machine makes a symbolic link at the name between the two, the mount can only answer `ESTALE`, which makes the kernel follow the
path again. It does that once. An audit that raced calls on five names saw a program get the second `ESTALE`, in about one run of 15.

The options were reasoned, and only the last was built:

- *Answer `EEXIST` or `ELOOP`.* No local disk would, so the error would only be harder to recognise.
- *Remember the link, and show it to the second look-up.* The link's target can be lost in the same way.
- *Follow the link in the mount.* It cannot follow one that leads out of the mount, and does not know whether the caller
  asked for `RESOLVE_NO_SYMLINKS`, so a race would become a way in.
- *Create the file during the second look-up.* A look-up does not say whether its name is the last of the path.
- **Reserve the name during the second look-up.** Until the create arrives, or for 5 s, another client that would put anything
  but a regular file there waits. The reservation is committed, so it survives a failover. It is kept with the directory's count of
  entries, which every change of a name reads anyway, so other calls pay nothing and there is nothing to clear away.

The first test, in which links came and went as fast as they could, caught the bug in two short runs of three, and then in none of five longer ones. The one that was
kept makes a chain of two links at the right moments. Without the fix it failed in five runs of five, by the fourth round.

A create that the mount [answers early](037-asynchronous-creates.md) can still lose to a link. Its `write` or `close` then fails, as it may.
