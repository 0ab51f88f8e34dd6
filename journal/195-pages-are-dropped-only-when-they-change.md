# 195. Mapped pages are dropped only when they change

*2027-01-08.*

**Problem.** Dropping a page loses what a device is putting there ([X30](bugs/X30-pins-that-the-mount-cannot-see.md)), and the mount dropped all of a file's pages for four reasons.
The options were reasoned from the kernel's source. Only the chosen ones were built.

**To save stores before an unlock, a rename or the like.**

- *`NOTIFY_RETRIEVE`, and compare with the twins.* It needs no child. But `fuse_retrieve` can return a page that is locked for a read of which the mount has yet to hear, whose bytes would be saved as stores.
  It also costs a pass over all cached pages, and leaves them dirty, so a later write-back would undo a `utimes`.
- *A shell that opens and closes the file.* On older kernels that takes the inode's lock, which the call holds.
- **A lasting child that calls `sync_file_range`.** Before Linux 6.16 that returns when the writes are queued, so the mount then waits for them itself.

**To let another machine write.**

- *Write back, keep the pages, and take the lease again at once.* A store between two of the other's buffered writes would be saved over the second.
- *Keep only the pages that have been stored to.* A page can be pinned between the look and the drop.
- **The lease yields the wanted pages, and all that the kernel was never given.** A read of one regains them all. A `touch` yields nothing, and waits for a write-back.
  A mapper's own writes skip the queue, which was fair only because any rival ended its lease. They now give way once.

**To catch up with another's save.** Stores recall nothing, so the lease does not say what has changed. Each page has the fingerprint of its extents. If that differs, the page is read and compared with its twin.

**To bound the twins.** At 2 GiB the mount asks which pages the kernel still has, by the length of a retrieval, and forgets the twins of the others.

**Costs.** A write to a page that another machine has in a writable mapping now waits for a recall each time, where only the first write did. Catching up fetches the changed pages at once, and not when they are next touched.
A mount that has saved stores for an unlock keeps one idle child.

**Checked** with direct reads from a local disk into 256 rows of a mapping, while another mount wrote between the rows and this one locked the file and changed its mode.
One run before lost 17 rows. Eighteen runs after lost none. The path for kernels before 6.16 has run only on a newer one, with `--old-kernel`.
