# 19. The packs are the store's log

*2027-01-04.*

A *pack* is a store's file of many small copies. A receipt promises that a copy's bytes and its index entry are both
durable, and a store must give tens of thousands a second. The alternatives were reasoned; only the last was built.

- **A file for each copy** costs a sync of the file and one of its folder, and an inode and a page for each tiny file.
- **Small copies as Pebble values** cost one sync, but are written to its log and then again by compactions.
- **Packs, with an index that has its own log,** cost two syncs in a row for each group.
- **Chosen: index entries go into the pack with the bytes.** A group is one write and one `fdatasync`. Pebble's log is off,
  and a restart replays the frames after its checkpoint. Deletions, epochs and large files' entries use the same log, so
  there is one order, and what survives a crash is a prefix of it. The catalog relies on that.

The committer never waits for a group to fill. A large copy costs three syncs (file, folder, log), and starts writeback
every 2 MiB so that the first is short.

Packs are rewritten, deadest first, while dead bytes exceed a twelfth of the live ones. Deletions that are spread evenly
can therefore make each freed byte cost up to twelve rewritten. That is the price of staying within 10% of the live data.

## A full disk

On a real 64 MiB file system, the first version failed. Reclaiming began to move a pack that was larger than the room
left, used up the space kept in reserve and the *ballast* (a file kept only to be deleted in an emergency), freed nothing,
and then deletions failed too. Now a pack is at most a quarter of the reserve, and is moved only if all of it fits. With
another program filling that disk to the last byte, deletions then succeeded and the space came back. If the ballast is
taken as well, Pebble may end the process, and the store does not start until a little space is freed.

## Measured

One run each, on a shared 32-core machine whose one disk other programs were using. `BenchmarkUpload` and `BenchmarkRead`
run six stores and the client in one process, with TLS and no delay. Each upload makes two copies on that one disk.

| | a second | MB/s | p50, ms | p99, ms |
|---|---|---|---|---|
| upload 4 KiB, 1 at a time | 1,098 | | 0.8 | 3.1 |
| upload 4 KiB, 512 at a time | 69,079 | 283 | 6.5 | 17.7 |
| upload 64 KiB, 128 at a time | 9,563 | 627 | 13.2 | 26.5 |
| upload 1 MiB, 16 at a time | 748 | 784 | 20.9 | 34.3 |
| upload 256 MiB, 1 at a time | | 638 | | |
| read 4 KiB, 1 at a time, cached | 6,540 | | 0.14 | 0.37 |
| read 4 MiB, 4 at a time, cached | | 863 | | |

`dd conv=fsync` wrote 425 MB/s just afterwards. `BenchmarkFillAndRestart` with 10 million copies of 100 bytes reopened and
served in 0.43 s with a warm page cache, and the process peaked at 77 MB, the filling included.

## How the tests were checked

Seven safeguards were taken out, one at a time: four syncs, the flush before a pack is removed, the repeated frame number,
and the check of the last frame's data. The random power-loss test caught six. It missed the last, which now has a test
of its own.
