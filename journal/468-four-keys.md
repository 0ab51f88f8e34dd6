# 468. Four keys for a file

**Problem.** A small save writes eight keys: its name (`d`), inode (`i`), head (`F`), pedigree (`H`), two copies (`I`), its directory's count (`t`) and its outcome (`o`). The last two replace older values, so six last.
Each costs every server about 3 µs to apply and compact, whatever its size. [Journal 254](254-the-servers-share-of-a-save.md) found 1.3, in a smaller database.

## Options

The records of 1.2 million saves were rewritten in each layout, and applied to a follower until its compactions ended ([the experiment](patches/468-layouts.patch), before this change). Three runs each, three at a time on four cores.

| layout | stores | keys | µs | bytes of journal | bytes compacted |
|---|--:|--:|--:|--:|--:|
| as it was | 400 | 8 | 22.6, 24.4, 24.4 | 306 | 455 |
| `H` in the head | 400 | 7 | 20.8, 21.1, 21.3 | 278 | 380 to 405 |
| **and the head in the inode's value** | 400 | 6 | 15.7, 17.0, 17.4 | 266 | 290 to 365 |
| and one `I` for each store in a record | 12 | 4.1 | 10.9, 11.2, 11.8 | 236 | 204 |
| the same | 400 | 5.1 | 14.6, 15.1, 15.4 | 252 | 275 to 315 |
| or pages of 16 serials in `I` | 400 | 5.2 | 12.4, 13.1, 14.0 | 347 | 216 |

The third was built: a file keeps four keys, and its save writes six. **Sharing `I` entries gains little where there are many stores,** since even a full record of 256 saves then has under two copies for each that it names.
Pages would gain 4 µs more. But each is written again for every copy, which adds 81 bytes to the journal, and two more differences to the sequencer, which is the bottleneck.

Rejected, by reasoning: *packing the keys in the applier,* where the rules would never see it. An import that replaced an inode would then drop its head, and every export would scan the inodes three times.

## The format

[FORMAT.md](../internal/meta/FORMAT.md) has it. Only a first save after protocol 7's retirement makes a head that *lodges* with its inode. One that passes 200 bytes moves out for good. Nothing is converted.
Each owner replaces only its own part, through `kv.PutInode` or `kv.PutHead`. The catalog looks in the inode's value first, and takes one that it cannot split for damage, never for a file with no head.

It has room for what is planned. None of these is built, and each waits behind the gate.

| | |
|---|---|
| a tree hash of the contents | A pedigree's digest is a counted string, and 32 bytes mean SHA-256. Any other is a byte that names its kind, and then the sum. `isForeign` and `IsCopyOf` must answer "not known" for two of different kinds |
| the day of last read | The inode's next flag, 2097152, and a varint of days since 1970: 3 bytes. Without it a file has not been read since the day in a new grid-wide key, which says when reads began to be noted. It is not `atime`'s field, so noting a read need not raise `ctime`, keep an image or recall a cache: write it as a transaction of the primary's own, with `kv.PutInode` |
| immutable trees | The flag after that, on the top directory, and the number of the freeze. A mould rests on the inodes of all the directories above its own, up to 256, so setting the flag ends the moulds below. The check belongs where `passed` already climbs |

## What it gained

`BenchmarkThePrimary` on a quiet machine, as in [journal 465](465-small-saves-where-the-time-goes.md): the three followers took 84.5 µs for a save (78.4–88.7), and then 64.5 (61.7–64.5). The primary took 106 (99–111), and then 98 (93–100).
The rate is the sequencer's, and hardly changed. The bytes on disk for each file were not measured.

## What it costs

These were reasoned, and not timed.

- An inode's value grows from about 45 bytes to 125. So the cache holds fewer for `stat` and listings, and a cold listing reads more. An `open` reads one key fewer, and an old file's one more.
- Repair now writes inodes' keys. A `stat` of a file whose inline bytes have just been moved waits for that commit, as an `open` already did.
- `salvage` goes by the inode keys that the lost history wrote. A file that only repair touched there is now listed too, if the grid has since changed or removed it. That errs to the safe side, and [X4561](bugs/X4561-a-salvage-lists-files-that-were-only-repaired.md) has since narrowed it.
