# Extents in a B+tree, so that a cut costs what was asked

## The problem

A file's pages of extents were a flat list, and a cut read every page that it covered. A review made a file of three million extents
and sent truncations that were refused at their second edit: 4.6 KB of them froze all writes for 19 s. The only bound on that cost was a limit
of 32,768 pages in a file, and random 4 KiB updates of a 2 TiB file met the limit, for good, after 0.2% of the file.

## Options

Only the last was built.

- **Check the edits before splicing.** That makes this one refusal cheap. A truncation that is refused by a quota, or that succeeds, costs as much as before.
- **Truncate in visible steps, from the end.** Readers would see sizes that nobody asked for, and a save that truncates and writes would not be one step.
- **Give the pages an era, and start a new one at a truncation to zero.** It does nothing for a truncation to one byte, or a punched hole.
- **Chosen: a B+tree of pages of 64, whose parents record each child's range and bytes.** A cut reads the pages along its two edges, and 16 more. The rest of
  what it covers is detached unread, as whole subtrees, and the sums give the file's new size at once, for the quota. A background queue then
  reads 64 detached pages in each transaction, and frees their blobs.

The root is in the file's own key, so a file of up to 64 extents is stored as before.

## Measured

In memory, on a busy machine.

| | before | after |
|---|--:|--:|
| a new file's save (`BenchmarkSaveNewFile`, three runs each) | 7.8 to 8.7 µs, 86 bytes | 8.2 to 8.8 µs, 86 bytes |
| an append to a file of 262,144 extents | 7 keys read, 798 bytes | 10 keys, 1,316 bytes |
| an overwrite in its middle | 10 keys, 1,253 bytes | 12 keys, 1,194 bytes |
| truncating it, or punching out nearly all | every page | 17 to 26 keys, at most 1,060 bytes |
| three million random 4 KiB updates of a 2 TiB file | "too large" | all saved |

## What remains

- One save may still rewrite only 10 MiB of pages, which is about ten thousand edits if each falls in a page of its own. It is refused as soon as it has read that much.
- A file may have two million blobs, up from 65,536, now that no transaction walks them.
- Pages are never joined, only removed when empty. Compaction's planning still reads all of a file's extents, outside the sequencer.
- Until a release is done, the blobs that it will free still count as the file's. If one of them is short of a copy, a save waits for repair that it does not need.
