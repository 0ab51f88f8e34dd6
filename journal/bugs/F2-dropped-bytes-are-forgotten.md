# F2. Dropped bytes were forgotten, and a later fsync succeeded

- **Found by** the review of 0f0cbb5.
- **Showed:** A PostgreSQL backend exited during a cut. The checkpointer's `fsync` succeeded afterwards, and 18,120 of 20,000 committed rows were gone. A rename also published an empty file after a child's close had used up the report.
- **Cause:** A loss was kept only in the writer's handle, and any close counted as its report.
- **Fix:** `files/losses.go` keeps losses by inode, beyond the vnode's life, as Linux's `errseq_t` does. Only an `fsync` marks one as seen. A rename or link fails while a failed writer is open.
- **Test:** `TestF2DroppedBytesAreReportedThoughNobodyHeardTheirClose`.
- **Cost:** One more `EIO` for a program that heard of the failure at its close, and later syncs the same file without emptying it. Beyond 262,144 such files the older half is forgotten, as Linux forgets with the inode.
