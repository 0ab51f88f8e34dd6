# X1764. A lock from a cut could show the same mount's writer

- **Found by** trying what [X1601](X1601-flagged-opens-shared-the-page-cache.md) left.
- **Shows:** a reader is given a stand-in for a shared lock during a cut. After the heal, a writer on the same mount takes an exclusive lock, and stores through a mapping. The reader, which uses the page cache, gets those bytes and no `EIO`.
  So this is more than a moment: it lasts until the pages are dropped. By reading, a reader that maps the file sees the same on any kernel.
- **Cause:** a stand-in keeps no writer out, and is checked only when a read reaches the mount.
- **Fix:** within one client a stand-in is a real lock. It refuses exclusive locks over its ranges, shows in `F_GETLK`, and goes with its owner's unlock through any descriptor.
  None is given while another owner on that client may have an exclusive lock there, of which the site need not have heard.
- **Cost:** that last test goes by the span of all the exclusive locks that the owner has asked for since it last had no lock, so it can refuse too much, with `EROFS`.
- **Test:** `TestX1764...` in `test/posix`.
