# X2250, X2251. A cached read of a large file failed, or mixed two saves

- **Showed,** on a default mount and in no release, with a file of 2 MiB that was open only for reading. X2250: `pread` gave `EINTR` while another machine emptied the file and this one appended.
  X2251: one `pread` had parts of two saves, while another machine rewrote a record and a thread here made `stat`s.
- **Cause.** Such a descriptor used the page cache ([265](../265-reading-through-the-page-cache.md)). There a read must [give way to a write](../190-no-size-grows-over-padding.md), and pages can be dropped and filled again in the middle of one call.
- **Fix.** Reads bypass the page cache again. [286](../286-cached-reads-and-blankets-are-undone.md) has the options and the cost.
- **Tests.** `TestX2250...` and `TestX2251...`, in `test/posix`.
