# Extents in pages, and compaction by tiers

Most files are written once, and must cost almost nothing. A few have ten thousand appends or a million strided
extents, and a save to one of those must cost what changed, since transactions run one at a time.

## Keys

The options were reasoned, not measured; only the last was built.

- **The whole layout in one value.** Smallest for the usual file, but each append rewrites it all.
- **A key for each extent.** A small file needs three keys, an open needs a scan, and truncating a million extents is a
  million deletes in one record.
- **Chosen: pages of up to 128 extents, with the last page and one blob in the file's own key.** The usual file is that
  key and two index entries: 86 bytes of journal, no scan, and 4.4 µs (`BenchmarkSaveNewFile`, in memory). In a file
  of 262,144 extents and 1,004 blobs, an append read 7 keys and wrote 798 bytes; an overwrite in the middle read 10
  and wrote 1,253.

A cut that frees more than 256 blobs queues the rest. A file may have 32,768 pages and 65,536 blobs. One save may
rewrite 10 MiB of pages: at first there was no such limit, and edits scattered over a huge file could have made a
record too large to send.

## Compaction

Rewriting a whole file after so many appends would make a line cost a gigabyte. So only three things are merged:

- eight or more blobs of one tier, where tiers are eightfold steps in size, up to 64 MiB;
- what is left of a blob that is more than half dead;
- a run of 256 or more short extents with no hole, as interleaved writers leave.

Ten thousand appends of 100 bytes, compacted as they came, ended as 20 blobs, and each byte was rewritten 3.9 times.
A store at each site builds the new blob from the copies near it. The commit replaces only the ranges that still map
as they did in the plan, so it needs no lock against saves.

The first merge of runs never ended. It replaced extents one by one, and they were joined only within a page, so it
left a short extent in each page: a new run. They are now joined before they are spliced in.

**Later.** The flat list of pages is now a tree: see [extents-in-a-tree.md](extents-in-a-tree.md).
