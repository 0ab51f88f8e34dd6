# 26. The replication queue

*2027-01-04.*

A site may return to 40 million changed files. The list must cost no memory, survive a failover, put the most
endangered first, and not slow down as it is worked off. The options below were reasoned, not measured.

**What is listed.** A list of what is short *for the present mode* would have to be rewritten whenever a site comes or
goes. So a blob's need depends only on its own record: endangered, undestaged, at one site, untidy, or lost. Each need
has a queue. In single-site mode the queue of one-site blobs is simply not read. A blob that is overwritten leaves its
queue, so a file changed a hundred times is copied once.

**The order.** Keyed by inode, new work would land anywhere, and every pass would start again from the front, over the
tombstones of all that was finished. So entries are keyed by a counter, and a cursor only moves forward. What had to be
skipped is remembered as one span, and gets further passes that take turns with new work.

**Whether a file that is being changed has all its copies.** Each file counts its blobs that are short, and one key
counts the stores that are down or have just lost copies. While both are zero a save believes the counts. Otherwise it
looks at the file's blobs.

**Bytes that are at both sites stay there.** Destaging an inline blob, or merging blobs, while a site is away would
leave the result at one site. The other would then drop what it had by catching up. So destaging and merging wait for it
to return.

**Measured.** 100,000 files of 4 KiB were saved while Southmere was down, on `twinfs up` at 9 ms. After it rejoined,
the count fell from 91,296 to 0 in 4.4 s: about 20,000 files a second. That is one run, on a 32-core machine whose load
average was over 100 from other work.
