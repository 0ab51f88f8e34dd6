# 159. Inode numbers that survive narrowing

`cpio` archived one file's contents under another's name, and exited 0. It keeps 32 bits of an inode's number, and takes equal ones for hard links.
A number was its range in the top half and a count in the low half, so every session's first file had the same low bits.
After a promotion or a restore the ranges jump past 2^21, and then neighbours were also equal as doubles, which is how JavaScript, `awk` and `jq` hold numbers.

The stored numbers stay. `wire.ShownIno` maps each, one to one, to the number that mounts and commands show, so old files are cured too and no mount needs to ask.

| option | outcome |
|---|---|
| a random permutation | a million files would have 116 pairs alike in 32 bits, by arithmetic |
| a table in each mount | numbers would differ between mounts, and with the order of look-ups |
| dense numbers from the primary | not built. Clients number files before they commit, so each would draw blocks, and wait or fall back when a burst outran them. Old files would still need a mapping, and at the target's 6,000 changes a second a counter could pass 2^32 in eight days |
| **each range starts at a multiple of 2^32 divided by the golden ratio** | chosen |

Within a range the numbers are dense. The starts of two ranges that are D apart differ by over 1.6e9/D, by the three-distance theorem. So files cannot collide while
the sessions between them, times the files that one session made, stay below that: 1,600 full ranges, or 1.6 million sessions of 1,000 files.
The test takes a million files, at 1, 30, 1,000 and 500,000 to a session, in a new, a promoted and two restored grids, and finds no collision of either kind.

Beyond that bound, and across a promotion's jump, the expected count of collisions is what chance gives. They come in runs, when two ranges overlap, so fewer trees have any.

Numbers stay below 2^53, and so exact as doubles, for a grid's first two million sessions. Above that the low half stirs the top, so they stay distinct, but a tool that rounds one cannot give it back to `find -inum`.

The past's numbers are hashes of the path within the view. They were hashed from the kernel's node id of the parent, which differs between mounts.

Logs keep the stored numbers, as do ETags, which must not change.

Checked afterwards on a grid with mounts: across a forced promotion and then a restore, no file changed its number, and 969 numbers were distinct in 32 bits and as doubles.
