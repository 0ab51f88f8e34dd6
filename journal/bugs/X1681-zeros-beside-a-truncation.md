# X1681, X1682. The page cache gave false zeros

- **Showed:** several times in 8 s, a read gave 5,000 bytes of records and then 23,672 zeros, or the like. One mount read and appended, and another emptied the file.
- **Causes,** and four cures that failed: [176](../176-reads-bypass-the-page-cache-again.md).
- **Fix** of X1681: `read` bypasses the page cache from Linux 6.6.
- **X1682** is the same fault in what still uses the page cache. It was shown with `--old-kernel`; mappings, `sendfile` and untraced readers share those pages.
  [190](../190-no-size-grows-over-padding.md) fixes its zeros. Where a read and a write would wait for each other, the read is refused with `EINTR`.
- **Tests:** `test/posix/shortened_test.go`.
