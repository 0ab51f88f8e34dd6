# 76. Corruption tests: damaging each kind of file in turn

*2027-01-05.*

## The problem
One flipped bit once made a store erase its copies. Tests of chosen files would cover only the damage that we had thought of.

## The test
`TestEachKindOfFileOnEachKindOfNodeIsHarmedInTurn` finds the kinds of file on a node by looking, so a new one cannot be forgotten. It removes, truncates or flips a bit in each,
with the node stopped and with it running: over 200 harms on 15 grids. A stopped node first starts alone, so that whatever leaves its disk was destroyed on a guess.
When `status` next says that all is safe, every file is read with nothing running but what depends on that node.

`status` is held to the truth only from the end of the next scrub, since no node can know of rot that it has not read. Checkpoints last only while a site catches up,
so the database's own test harms those.

## What it needed
- **A scrub of the metadata.** Pebble checks a block when it reads it, and most are never read. Rot would have waited until the server was needed to restore another.
  Comparing all servers' tables, as `fsck` does, finds it too, but goes through the cache and needs the others. So each server reads its own table files' checksums, at `scrub_rate`.
- **Stamps that mend each other while the node runs,** and not only as it starts.
- **A checkpoint that knows its own position.** Pebble takes damage at the end of a manifest for a torn write, and opens an earlier state without a word.

## What failed
The first version stopped when an earlier harm had done away with a kind of file: a database that was fetched afresh has no tables yet, and a store with damaged copies keeps no stamp.
Such a kind now gets its turn on a new grid.

## Later: two failures that came by chance
**A server that started alone gave up an old segment.** Its tables had just been flushed, a restart adds a segment, and its position said that every server had those records. So it
trimmed as usual, and nothing was lost. But it did so by the word of a disk that had just been harmed, and that no other server had yet compared with its own. Teaching the test to excuse it would have
needed the database's own position. Instead a server now drops no unneeded records until it has applied a new one. A journal that is too large, or is on a nearly full disk, is still trimmed.

**A file system that had been shut down and mounted again was still shut down.** That was in `TestAMetadataServerOutlivesTheFaultsOfARealFileSystem`, and the server rightly kept aside.
A mount namespace has a copy of every mount, so one that is made in between keeps the old superblock alive. That was reproduced by hand; tests of `umount` were making namespaces beside it.
Having those let go of other tests' disks was not enough: the next run met a superblock that something else had kept for a moment. So each mount is now of a fresh copy of the image, which is a new device.
