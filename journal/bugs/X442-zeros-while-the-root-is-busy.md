# X442. A caller that the mount cannot see read zeros while the mount's root was busy

- **Found by** a tester of [X203](X203-a-mount-that-cannot-see-its-callers.md)'s fix, which caused it for `read`.
- **Showed:** With 300 threads making directories in the root, a read of a file that had shrunk to 100 bytes gave 2,000.
- **Cause:** The child that opens the file for the mount looks up a name in the root, and so queues for that directory's lock. After 2 s the read was answered short regardless, which is [L7](L7-the-kernels-size-and-pages.md).
- **Fix:** A read waits 10 s for the child, and then fails. That frees its page, for which the lock's holder may be waiting, and the kernel asks again if it was reading ahead.
- **Test:** `TestX442...`, in `test/posix`.
- **Cost:** Such a read waits for the root, and gives `EIO`, or `SIGBUS` through a mapping, if that stays locked through its tries.
