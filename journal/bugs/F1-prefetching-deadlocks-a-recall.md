# F1. A mapper that prefetches deadlocked the whole mount

**Found by** the review of 0f0cbb5.

**Showed.** With dirty mapped pages, a write from another mount and a loop of `posix_fadvise(WILLNEED)`, the program hung for good, and so did every other reader of pages.
**Cause.** Page reads waited for the recalled lease to end. Reading ahead filled the kernel's 1,024 background requests, and the lease could end only after a write-back, which needs one.
**Fix.** Only 256 reads, over all files, wait that long. The others are served under the old lease once taking its pages back has lasted 50 ms, and a further round takes those back too.
Each round holds reads twice as long, up to a second, so that the last meets only clean pages, which need no request.
**Not chosen.** Failing the excess reads. FUSE does not say which are read ahead, and a failed fault under `MADV_RANDOM` is SIGBUS at once.
**Test.** `TestF1ARecallEndsThoughAMapperIsPrefetching`, in `test/posix`.
**Cost.** Such a recall takes some rounds longer.
