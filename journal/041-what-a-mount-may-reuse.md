# 41. Three things that a mount must not reuse

*2027-01-04. Superseded by [entry 84](084-cache-leases.md).*

## A directory's node, after another machine has moved it

`twinfs check` saw `ESTALE` from `open` twice in 1.5 million calls. The kernel keeps a directory in one place, and
moves it during a look-up only if it can get the rename lock without waiting. A rename holds that lock across the link.
With one thread renaming all the time, and the directory held open, a test failed within 0.1 s.

- *Wait in the look-up until no rename is in flight.* The kernel takes the lock before the mount hears of the rename,
  so a window stays. Reasoned, not measured.
- *Give a new node only on the kernel's second try.* The mount is not told that the first failed, and there is no third.
- *Always give a new node when the parent differs.* Chosen. `st_ino` stays the same. The price is that a process inside
  the old node keeps its old `..`. Renames through the same mount, and within one parent, keep their node.

## Attributes fetched ahead, for a program that may have heard of a close

Any thread that examined a listing in order, a call each 5 ms, was answered from pages up to 250 ms old. A test that
closed each file on one mount and then examined it on another got size 0 for the sixth, on a 1 ms link. A consumer of
a fast producer would see the same on any link.

- *A shorter life.* The news of a close can come at any time after the fetch, so no life is short enough.
- *Watch the thread's counts of reads and writes.* They miss sockets and shared memory.
- *Lease each file.* Every save would then wait for a recall.
- *Fetch ahead only for programs that listen to nobody.* Chosen: `ls`, `du`, `tree` and plain `find`. Others, `rsync`
  among them, pay a request for each file, to a server at their own site.

## The newest generation, for a reader that has begun another

A `stat` by anybody on the mount, or a grant that a store refused, moved all the file's descriptors to the newest
generation, and a reader got parts of two generations. Now a read that starts where the handle's last one ended never
moves them, and an open for reading fetches the layout that it will need. `fstat` moves them only before the first read
or at the end, which is what `tail -f` needs. The page cache is left as it was: there the kernel cuts reads to the last
size that anyone saw.

**Later.** An answer is now used twice only within one system call, and nothing is fetched ahead by a program's name: see [entry 73](073-only-written-bytes-wait.md).
