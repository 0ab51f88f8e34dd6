# X30. What is put into a pinned page of a mapping can vanish

**Found by** a developer, while working on related bugs.

**Shows.** A device, AIO, `io_uring` or a direct read that the mount cannot see fills a shared mapping. If the pages are dropped meanwhile, `msync` and `close` succeed, and the bytes are lost.
**Cause.** As in [F11](F11-reads-into-mappings.md). `invalidate_inode_pages2` takes no notice of pins, and dirtying a page that has left its file does nothing. FUSE tells of no pin.
**Tried.** Opening the mapped file without `FOPEN_DIRECT_IO`, as `--old-kernel` does, since `fuse_file_mmap` drops every page of a direct file. On Linux 7.3 that saves the bytes if the file is only mapped again.
If another machine writes one byte, 98,303 of 98,304 are still lost, with or without it. So it was not made the rule: it would cure half, and put all reads of such files back in the page cache.
**Why the rest cannot be had.** That drop is needed. Only a new read of the page shows the mapping the other machine's bytes, and tells the mount that stores have resumed.
The one message that changes a page in place, `NOTIFY_STORE`, would overwrite what the pin's owner is putting there. And the loss cannot be reported, as the mount hears nothing that it would not hear with no pin.
**Not built.** Keeping a reference to each page that is written back, by splicing it out of `/dev/fuse`, to compare at `msync`. Every page that a program has stored to would stay in memory until then, so a mapping larger than memory could not be filled.
Refusing shared mappings would stop SQLite's WAL mode and `numpy.memmap`.

## How it ended

**Fixed:** another mapping, by [the page cache](../154-the-page-cache-returns.md); and another open, which dropped the pages because their view was noted at the first open and not at the first read.

**A wrong guess** was that this ends the bug on one machine. An unlock, a rename and a `chmod` must save the stores first, and the only message that has the kernel write pages back also drops them.
So they lose the bytes as another machine's write does.

**Refusals that were built,** on Linux 7.3. Each made `msync` and `close` fail.

| fail if | what it did |
|---|---|
| any drop follows a store | `numpy.memmap` across machines failed with `EIO`, since each `msync` that shows another's stores drops the pages |
| another machine's write recalls pages that were stored to | `numpy.memmap` passed. But plain stores failed beside a write to another page, which `docs/posix.md` promises. It also leaves every other drop |
| a drop writes back a page that is dirty and unchanged, as a fresh pin leaves it | It caught all four losses of the test. But it failed a program that stored zeros over zeros, and by reasoning misses a pinned page that has any earlier store |

**Proof for the rest.** (1) The drop is needed, as above. (2) A pin sends what a store sends: a read of the page, and later its write-back. Nothing is sent when it ends.
(3) So a rule that catches every pin fails programs that only store, as the first row did. (4) The one other witness is the dropped page itself, and keeping those takes unbounded room.
`close` still puts at both sites all that the mapping shows: the bytes never enter the file, and the program can see that they are missing.

**Test.** `TestX30...`, in `test/posix`, has five cases that keep the bytes, and pins four that do not.

**Open again** from Linux 6.6, for another mapping and for a write to the pinned pages, since [descriptors are direct again](../176-reads-bypass-the-page-cache-again.md).

## An attack on the proof

**It stands only for the pages that another machine changes.** Step 1 fails for the rest, which are therefore open, and the marked test asks for their bytes.

- **This machine's own calls need no drop.** They need the stores written back, and `msync` does that and keeps the pinned bytes, as the test shows. No FUSE message asks for it, but a child of the mount's could call `sync_file_range`.
  `fsync` would not do, as it takes the inode's lock, which a `chmod` or a rename holds. That is reasoned, and not built.
- **Another machine's write of one byte loses every page.** A mapping lease covers the whole file. With ranges, only the written pages would have to go.

## How it ended at last

**Fixed,** by [195](../195-pages-are-dropped-only-when-they-change.md): the mount no longer drops a page whose bytes nobody has changed. That covers an unlock, a rename, a link, a seek, a change of attributes and a punch here;
another machine's write, store, hole, `touch` or growth; and one case that nobody had listed, a mapping's passing 2 GiB.

**The rest is no fault of ours.** A page is now dropped only in these cases.

1. *Another call changes its bytes.* Only a new read shows them. `NOTIFY_STORE` would overwrite stores, and leave later ones unannounced.
2. *The kernel drops it, and sends no request that could be refused first.* `fuse_file_mmap` drops all pages at every mapping of a direct descriptor, and `fuse_direct_io` those that are written.
   `fuse_do_setattr` drops all at a change of size, so only refusing `ftruncate` on every mapped file would help. Whether a descriptor is direct is fixed by its `open`, which does not say whether it will be mapped.
   Making later opens of a mapped file cached would leave the earlier ones, and cut the writes of programs that pin nothing (X1683).
3. *A reply lowers the size,* and the kernel drops all pages. `FUSE_EXPLICIT_INVAL_DATA` would stop that. But where only the reply can lower the size, any message would void it, so that drop is all that removes old pages.
4. *A fault has ended the lease, or a page cannot be compared with the file.* Then any page may have been changed.
5. *The pages that the kernel has outgrow the disk for their twins,* or one save would cut the lease into over 2,048 ranges. Keeping them would take unbounded room, here or in the primary.
6. *Neither `/proc` nor the mount's own path leads a child to the inode.* Then a drop is the only way to the stores.

**None can be refused.** A pin sends what a store sends, a read and later a write-back, and nothing when it ends. So a rule that fails every such pin fails programs that only store, and then map, write or truncate.
Keeping the dropped pages takes unbounded room, for the same reason. No promise is broken: the bytes never enter the file, the mapping shows that, and `close` saves all that it shows.

**Test.** `TestX30PinnedPagesThatNobodyChangesAreKept` has 20 cases, with and without `--old-kernel`, and pins exactly which pages each loses.

**Attacked** by another, by reading only. Cases 1, 4 and 6 stood, and so did the refusal. Case 2's `mmap` holds only while cached descriptors have what is left of X1682 ([X1801](X1801-a-reader-that-asks-nothing.md)) or of X1683, so look again if both are ever cured.
The attack also asked why a save of many ranges is not recalled in parts. It is, but all the gaps must be in the lease at once when the save is made.

**Since [399](../399-tests-that-asked-for-too-little.md):** it is a known issue again. A marked test asserts the right answer, and no test demands the wrong one.
