# X1163. A read through the page cache gave another machine's append, cut to the length of its own

- **Found by** the differential test, with seed 513.
- **Cause:** it came with [X1098](X1098-a-read-dropped-appends.md)'s fix. Taking the lease had the other's append saved, after the kernel had taken the size.
- **Fix:** the lease is taken when the kernel asks for the size, before the read.
- **Cost:** a seek to the end takes that lease too, on a descriptor that can read. As a cut begins, it waits for about 6 s.
- **Test:** `TestX1163...` in `test`.
