# X203. F11, F8 and F13 remain for callers that the mount cannot see (open)

**Showed.** With the mount in a process namespace of its own, bytes read into a mapping were lost, records appended by a `writev` of 300 parts were torn, and an appender's offset was false.
**Cause.** The fixes of [F11](F11-reads-into-mappings.md), [F8](F8-appends-by-writev.md) and [F13](F13-an-appenders-offset.md) learn from `/proc` what FUSE withholds. The first two need the right to trace the caller,
which Yama denies to a mount that is not root's.
**Not tried.** Giving such callers' read-only opens the page cache, which pins nothing. That is safe from [L7](L7-the-kernels-size-and-pages.md) only if their open files can be seen.
**Test.** `TestX203...`, in `test/posix`, expected to fail.
