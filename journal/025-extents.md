# 25. Extents: pages, compaction by tiers, and a B+tree

*2027-01-04.*

## Extents in pages, and compaction by tiers (2027-01-04)

Most files are written once, and must cost almost nothing. A few have ten thousand appends or a million strided
extents, and a save to one of those must cost what changed, since transactions run one at a time.

### Keys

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

### Compaction

Rewriting a whole file after so many appends would make a line cost a gigabyte. So only three things are merged:

- eight or more blobs of one tier, where tiers are eightfold steps in size, up to 64 MiB;
- what is left of a blob that is more than half dead;
- a run of 256 or more short extents with no hole, as interleaved writers leave.

Ten thousand appends of 100 bytes, compacted as they came, ended as 20 blobs, and each byte was rewritten 3.9 times.
A store at each site builds the new blob from the copies near it. The commit replaces only the ranges that still map
as they did in the plan, so it needs no lock against saves.

The first merge of runs never ended. It replaced extents one by one, and they were joined only within a page, so it
left a short extent in each page: a new run. They are now joined before they are spliced in.

**Later.** The flat list of pages is now a tree: see the next section.

## Extents in a B+tree, so that a cut costs what was asked (2027-01-05)

### The problem

A file's pages of extents were a flat list, and a cut read every page that it covered. A review made a file of three million extents
and sent truncations that were refused at their second edit: 4.6 KB of them froze all writes for 19 s. The only bound on that cost was a limit
of 32,768 pages in a file, and random 4 KiB updates of a 2 TiB file met the limit, for good, after 0.2% of the file.

### Options

Only the last was built.

- **Check the edits before splicing.** That makes this one refusal cheap. A truncation that is refused by a quota, or that succeeds, costs as much as before.
- **Truncate in visible steps, from the end.** Readers would see sizes that nobody asked for, and a save that truncates and writes would not be one step.
- **Give the pages an era, and start a new one at a truncation to zero.** It does nothing for a truncation to one byte, or a punched hole.
- **Chosen: a B+tree of pages of 64, whose parents record each child's range and bytes.** A cut reads the pages along its two edges, and 16 more. The rest of
  what it covers is detached unread, as whole subtrees, and the sums give the file's new size at once, for the quota. A background queue then
  reads 64 detached pages in each transaction, and frees their blobs.

The root is in the file's own key, so a file of up to 64 extents is stored as before.

### Measured

In memory, on a busy machine.

| | before | after |
|---|--:|--:|
| a new file's save (`BenchmarkSaveNewFile`, three runs each) | 7.8 to 8.7 µs, 86 bytes | 8.2 to 8.8 µs, 86 bytes |
| an append to a file of 262,144 extents | 7 keys read, 798 bytes | 10 keys, 1,316 bytes |
| an overwrite in its middle | 10 keys, 1,253 bytes | 12 keys, 1,194 bytes |
| truncating it, or punching out nearly all | every page | 17 to 26 keys, at most 1,060 bytes |
| three million random 4 KiB updates of a 2 TiB file | "too large" | all saved |

### What remains

- One save may still rewrite only 10 MiB of pages, which is about ten thousand edits if each falls in a page of its own. It is refused as soon as it has read that much.
- A file may have two million blobs, up from 65,536, now that no transaction walks them.
- Pages are never joined, only removed when empty. Compaction's planning still reads all of a file's extents, outside the sequencer.
- Until a release is done, the blobs that it will free still count as the file's. If one of them is short of a copy, a save waits for repair that it does not need.
