# X341. An append by a writev that the mount cannot see can be torn

**Found by** a developer, while working on related bugs.

**Shows.** As [F8](F8-appends-by-writev.md), with the mount in a process namespace of its own, or with no right to trace the caller. Before Linux 6.6, also as [X564](X564-an-append-through-the-page-cache.md).
**Cause.** `fuse_direct_io` cuts a write after 256 pages, of which each part takes one, and sends the next request only when the last is answered. F8's fix reads the rest from the caller's memory.
**Why the request cannot tell.** On Linux 7.3, the mount's log shows the same request for a `write` of 4,096 bytes as for the start of a `writev` of 300 parts of 16. With `O_DSYNC` the first must be saved before it is answered, and so must the second be.
Holding other appenders off afterwards would not do: nothing says for how long, and if the mount then died, half a record would stay. Refusing would refuse every append of 256 bytes or more.
The page cache is no help, as `fuse_fill_write_pages` cuts at any page that it lacks. The limit of 256 is the whole machine's (`fs.fuse.max_pages_limit`).
Nor would taking requests by `splice` show how many parts one has: `fuse_copy_folio` copies a caller's pages into new ones.
**Tried.** An unseen append of 256 bytes or more took a lease on the whole file, and a recall of that waited for 20 ms without such an append, or at most a second.
Records were still torn: 2 of 60 in one run of three, and 4 and 6 of 1,200 in longer ones. A pause proves nothing on a busy machine, and a steady appender never pauses, so the bound can fall within a record.
Without a bound it would starve other machines. It also had them wait up to a second for each turn, so it was undone.
**Fix.** Such an append takes the whole file's lease, which changes hands only when the kernel's lock on the inode shows that no call is under way ([152](../152-appends-are-shown-once-saved.md)). That holds through the page cache too.
**Cost.** A fork and two commits at each hand-over, for callers that cannot be traced and records of over 1 MiB.
**Test.** `TestX341...`, in `test/posix`.

**Attacked** with two mounts' `writev` calls of 2 MB in 500 parts: none of 16 was torn. No kernel before 6.6 was at hand.
**Left:** [X1761](X1761-a-lapsed-lease-splits-a-record.md).
