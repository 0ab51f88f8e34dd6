# 108. Multipart uploads

*2027-01-05.*

**Problem.** An S3 client sends a large object as up to 10,000 parts, in any order, through any gateway, and only at the end says which
parts make the object. Copying them into one file would send every byte over the link again, while the client waits. But a blob belongs to
one inode: that number is in its name on the stores, in grants, in receipts, and in the index by which dead copies are judged.

| option | |
|---|---|
| A file for each part, and blobs that pass from one inode to another | Every rule that decides whether a copy may be deleted would have to learn of the move. Not built. |
| One hidden file in the tree, with each part at a fixed offset | A mount would show a file of up to 50 TB, mostly holes, and `rsync` would copy it. Deleting it when it expires changes a name, which the primary's own transactions must not: they recall no [leases](084-cache-leases.md). This was the first plan. |
| **One file with no name, to which parts are appended** | Built. |

**The rule.** An unfinished upload is an orphan that is marked as in use, and that the reaper passes over. So it counts against quotas, is
repaired, checked and backed up, with no new code. Each part is one append, with a trailer of 320 bytes that has its number, size and
digests; appends take their offsets at commit, so gateways need not agree on anything. To finish, a gateway reads the trailers from the last
back, and sends the primary the ranges to keep. One transaction gives the extents new offsets and the file its name. It is bounded at
32,768 extents, which is more than S3's limits allow. For 10,000 parts it takes 13 ms and writes 126 KB (`BenchmarkJoinOfTenThousandParts`), so it needs no steps. A part that comes late is refused in its own commit.

**Compaction would have copied the bytes after all,** since it merged any eight blobs under 64 MiB, and most clients send parts of 5 to 16 MiB. It now leaves
blobs of 5 MiB alone until a file has more than 16,384 blobs.

**What it costs.** A part that is sent twice counts twice until the end. The trailers are read one after another: on a busy machine, finishing 400 parts
of 5 MiB took 0.2 s, and listing 10,000 parts 5.4 s. The stores held 4,016 MiB before that join of 2,000 MiB, and the same after it.

**ETags.** Clients check that a PUT's ETag is its MD5, and sync tools expect a listing to say the same later. An ordinary extended attribute would
outlive a write through a mount, and give a wrong answer. A [kept digest](../docs/gateway.md) can become known in mid-generation, which would change
the ETag of an unchanged file. So there is a class of attributes, `user.twinfs.contents.`, that is set only as a file is made and goes at its first write.
A file without one has an ETag made of its inode and generation.
