# 424. The core, checked again

An independent check of cf8111e2, 863ecf08 and fc02b917, on real processes. No confirmed file was lost or read back wrong. It found three bugs:
[X4000](bugs/X4000-the-browser-restores-over-a-new-file.md), [X4001](bugs/X4001-the-longest-acl-shuts-its-users-out.md) and [X4002](bugs/X4002-a-slow-save-loses-its-bytes-to-a-waiter.md).

## The method

The load and its checker were written afresh, and are not kept. They borrowed the audit's code for starting a grid and calling it.
Six ordinary users worked through seven mounts, the command, WebDAV and S3. They edited files from up to three mounts at once, raced for names and locks,
appended to shared logs, wrote disjoint blocks of one file, copied a source tree, and kept large files open. Every call was recorded and compared with a model.
A run ended with `fsck --verify`, and a reading of everything from each site alone. Up to five grids shared four cores.

| faults | runs | calls | read back from one site |
|---|--:|--:|--:|
| one at a time, with no error allowed | 2 | 18,345 | 7,054 |
| overlapping kills, pauses, cuts and bad disks | 7 | 72,268 | 20,122 |
| a site dies, and then a store at the other | 8 | 62,623 | 36,170 |

In the last kind, 18,087 files were closed, and all read back right. Those of the outage that were tried while the store was away read right too; some older ones gave `EIO`.
An earlier checker, which follows trees and snapshots as root, passed 21,187 calls on a new seed. Only two of the runs were of fc02b917.

Some reports were not settled:

- One overlapping run was not read back. With five grids running, 175 files still lacked a copy after three minutes. That resembles X3956.
- Three flagged reads, in two runs, matched no state that the model had kept. Each followed a site's death in the middle of an edit. In one run the model had dropped the states before an `fsync`.
  In the other, two mounts had disjoint changes, which may be saved in either order. The contents were not kept, so neither explanation is proved.
- The first run of the last kind looked for the safety net's files in a way that only a mount offers, so that part was void.

## The promises

The numbers are those of [421](421-the-core-against-each-promise.md). Most rows make several claims, of which only some were tried.

| rows | how |
|---|---|
| 1-8, 11, 12, 15, 16, 19, 21, 23, 25, 27, 30, 31, 34, 40-46, 51, 55, 57, 64, 65, 72-76, 83, 101, 113 | the records above |
| 102 | eight kinds of `GET` all broke when the stores died |
| 112 | **Restore** in Chromium: X4000. Uploads and renames were only read |
| 129 | 90 pairs of a way to change a file in an outage and a way to destroy it afterwards. The net kept all |
| 145 | only with unchanged clients: erased bytes, false digests, another's lock |
| 151 | a relay's memory held no plain contents, and its credential read no file. Forging was not tried |
| 152 | the limits on a file's locks, attributes and ACL: X4001. Those on accounts were not tried |
| 168 | a seed's 748 lines replayed exactly. The first commands of the README and the user's guide worked, as did `init` |
| **not checked** | 14, since no server met a bug, and all that are not above |
