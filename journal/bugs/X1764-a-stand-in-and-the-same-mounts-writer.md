# X1764. A lock from a cut can show the same mount's writer (open)

- **Found by** trying what [X1601](X1601-flagged-opens-shared-the-page-cache.md) left.
- **Shows:** a reader is given a stand-in for a shared lock during a cut. After the heal, a writer on the same mount takes an exclusive lock, and stores through a mapping. The reader, which uses the page cache, gets those bytes and no `EIO`.
  So this is more than a moment: it lasts until the pages are dropped. By reading, a reader that maps the file sees the same on any kernel.
- **Cause:** a stand-in keeps no writer out, and is checked only when a read reaches the mount.
- **What would end it:** a stand-in that keeps out its own mount's exclusive locks.
- **Test:** `TestX1764...` in `test/posix`.
