# X441. Records were torn if a caller that the mount cannot see set O_APPEND after its open

- **Found by** a tester of [X203](X203-a-mount-that-cannot-see-its-callers.md)'s fix, which caused it.
- **Showed:** Two machines appended through descriptors that were opened with `O_RDWR`, and given `O_APPEND` by `fcntl`, as `fdopen` does. With closes of copies meanwhile, 1,094 of 3,000 records were torn.
- **Cause:** That fix sent such a descriptor through the page cache, which cuts a write at a page's end. FUSE does not report the `fcntl`.
- **Fix:** Only a descriptor that cannot write uses the page cache for that reason.
- **Test:** `TestX441...`, in `test/posix`.
- **Cost:** Such a caller's read through a descriptor that can write pins its buffer again, as in release 0.1.0: [X30](X30-pins-that-the-mount-cannot-see.md).
- **Left:** Before Linux 6.6 every descriptor that is opened without `O_APPEND` uses the page cache: [X564](X564-an-append-through-the-page-cache.md).
