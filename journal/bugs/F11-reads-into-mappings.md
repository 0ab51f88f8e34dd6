# F11. Bytes that were read into a shared mapping vanished

**Found by** the review of 0f0cbb5.

**Showed.** Workers filled a mapped file by `read(input, mapping)`. Every call succeeded, and whole pages stayed zero.
**Cause.** A direct read pins its buffer before the mount hears of it. `invalidate_inode_pages2` takes pages out of a file whether or not they are pinned, and the reply then went to pages that nothing writes back.
**Fix.** Before it answers such a read, the mount looks in `/proc` for where the buffer lies. What is bound for a mapping of its own files it writes and saves there itself (`mount/pinned.go`).
And an open no longer drops pages that are current, which spares others' pins too.
**Not chosen.** Reading through the page cache, which pins nothing, but is what [L7](L7-the-kernels-size-and-pages.md) had to give up.
**Left, as [X30](X30-pins-that-the-mount-cannot-see.md).** Other pins: a device, AIO, `io_uring`, another file system's direct read. FUSE tells of no pin, and has no way to drop a page only if it has none. Nor can drops be avoided:
`fuse_file_mmap` drops every page of a direct file without asking, and another machine's write needs them back. Dropping a dirty page writes it back first, but the pinned bytes come later.
**Tests.** `TestF11...` and, expected to fail, `TestX30...`, in `test/posix`.
**Cost.** A read into a mapping waits for a save for each MiB or part of one. While any file of a mount has pages that could be stored to, each read there also reads its caller's `/proc/TID/maps`.
