# X30. What is put into a pinned page of a mapping can vanish (open)

**Found by** a developer, while working on related bugs.

**Shows.** A device, AIO, `io_uring` or a direct read that the mount cannot see fills a shared mapping. If the pages are dropped meanwhile, `msync` and `close` succeed, and the bytes are lost.
**Cause.** As in [F11](F11-reads-into-mappings.md). `invalidate_inode_pages2` takes no notice of pins, and dirtying a page that has left its file does nothing. FUSE tells of no pin.
**Tried.** Opening the mapped file without `FOPEN_DIRECT_IO`, as `--old-kernel` does, since `fuse_file_mmap` drops every page of a direct file. On Linux 7.3 that saves the bytes if the file is only mapped again.
If another machine writes one byte, 98,303 of 98,304 are still lost, with or without it. So it was not made the rule: it would cure half, and put all reads of such files back in the page cache.
**Why the rest cannot be had.** That drop is needed. Only a new read of the page shows the mapping the other machine's bytes, and tells the mount that stores have resumed.
The one message that changes a page in place, `NOTIFY_STORE`, would overwrite what the pin's owner is putting there. And the loss cannot be reported, as the mount hears nothing that it would not hear with no pin.
**Not built.** Keeping a reference to each page that is written back, by splicing it out of `/dev/fuse`, to compare at `msync`. Every page that a program has stored to would stay in memory until then, so a mapping larger than memory could not be filled.
Refusing shared mappings would stop SQLite's WAL mode and `numpy.memmap`.
**Test.** `TestX30...`, in `test/posix`, expected to fail. It has all six cases; three lose the bytes.
