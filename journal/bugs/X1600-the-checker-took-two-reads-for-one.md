# X1600. The checker took two reads for one

- **Showed:** once, in `TestAStoresDiskFailsFillsOrIsSwappedUnderLoad`, after [the page cache returned](../154-the-page-cache-returns.md). A mount's read gave the whole of one save and then the end of a longer one, and no order explained that.
- **Cause,** by reasoning, since the record was not kept: `ReadAt` calls again at the end of the file. Through the page cache that call brings the reader up to date, and so can get the end of a save that was made in between. A local disk does the same.
  The judge allowed for this only where it could guess it, which left out two saves in place that overlap.
- **Fix:** the reader records which bytes came by later calls. What the first call saw is judged as strictly as any read. The rest must be from saves that had begun and were not refused, and some save must overlap the read.
- **Tests:** three rows of the judge's table, in `internal/testing/check`.
- **Cost of the page cache that this shows:** the first read at the end of a file can now bring newer bytes. In 0.2.0 that took a second one. The kernel's question has no offset, so the mount cannot tell the two apart.

**Checked,** by reading: one system call is judged as before, and a local disk can give what the later ones are allowed. That allowance asks only that *some* save overlaps the read. The cost above is gone from Linux 6.6, since [reads are direct again](../176-reads-bypass-the-page-cache-again.md).
