# 376. Four attempts at what FUSE withholds

Each was run once on a lab, under Linux 7.3, on a busy machine. None is in the product.

## Z3: `syncfs`

[The patch](patches/376-fuseblk.patch) mounts as `fuseblk`, over an empty loop device, and answers `FUSE_SYNCFS`. **It cures the bug:** `syncfs` returned 0, and the other site had the overwrite.
It is left out for what comes with it:

- Seen: the type becomes `fuseblk.twinfs`, and the source `/dev/loop0`. `twinfs unmount` no longer knew the mount, and `--name` had no effect. The first is easily mended, but users' `findmnt -t fuse.twinfs` is not.
- Reasoned: whoever lets go of the mount last waits for two answers, and cannot be killed. That is often a thread of the mount's own. If the mount is killed then, it never ends.
  The unmount could go to a child, but so must the descriptors by which the mount keeps itself busy, and reaches its inodes.
- Reasoned: a frozen mount would hang every `sync` on its machine.

The last two also hold for `FUSE_HAS_SYNCFS`, in protocol 7.47, which keeps the type. That is the way to try, once there is a kernel to test it on.
A timer for overwrites would bound the loss, but would tear every slow rewrite in a crash (X3190).

## U7: a running program

[The patch](patches/376-a-running-program-holds-a-lock.patch) takes a shared lock at each `exec`, and tests for it at an open for writing. `cp` on another machine then gave `ETXTBSY`.
But a write still got through after `chmod 644`, and through a descriptor that was open first. And starting `/bin/true` took 17 ms, against 3.7 ms, at a round trip of 9 ms.
By reading, the Go client would pass too, a cut of 30 s would end the lock, and a file can have only 4,096 locks. A whole cure is a lease of its own kind, which the primary checks at each save.

## Z11: an append's offset

The kernel sets the offset before it asks. So [the patch](patches/376-an-append-is-tried-again.patch) raises its size, and gives `EINTR`. `/bin/echo` tried again by itself.
bash's own `echo` did not, and its line was never written. That is worse than the bug.

## Z5: a directory's lock

`flock` on a directory succeeded while the mount's process was stopped. So no answer can make it wait, or fail.
All that is left is to search `/proc` for such locks, and refuse their holders' later changes. That was not built.
