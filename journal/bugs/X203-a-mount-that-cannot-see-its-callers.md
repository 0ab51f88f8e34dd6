# X203. F11 and F13 remained for callers that the mount cannot see

**Found by** a tester of the first fixes.

**Showed.** With the mount in a process namespace of its own, bytes read into a mapping were lost, and an appender's offset was false.
**Cause.** The fixes of [F11](F11-reads-into-mappings.md) and [F13](F13-an-appenders-offset.md) learn from `/proc` what FUSE withholds. The first needs the right to trace the caller, which Yama denies to a mount that is not root's.
**Fix.** A file whose open for reading alone is not seen as one is read through the page cache, as before Linux 6.6, which pins nothing. That is safe from [L7](L7-the-kernels-size-and-pages.md) only if the mount can reach the kernel's inode,
so where the caller's files cannot be seen, a child opens it by a name that only that child can find (`mount/finder.go`). F13's fix then works too.
**Test.** `TestX203...`, in `test/posix`.
**Cost.** For such callers, paging in the end of a file that has shrunk starts two processes. Each open reads `/proc/TID/syscall`.
**Left.** Their reads with `O_DIRECT`, or through a descriptor that can write ([X441](X441-a-late-appender-is-torn.md)) or that a caller in sight opened, still pin: [X30](X30-pins-that-the-mount-cannot-see.md). A `writev` of many parts: [X341](X341-an-unseen-writev-is-torn.md).
And whether such a caller has taken a size ([X201](X201-a-slow-caller-brought-back-an-old-size.md)) is judged by a wait of 20 ms if it is in another namespace, which now matters to its `read` too.
