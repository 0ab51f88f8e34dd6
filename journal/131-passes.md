# Passes: saying what may be read

A blob keeps the bytes that were later cut off or overwritten. Grants listed those, and a store refused them. The list went with every read, so it was bounded, and
past the bound the bytes could be read ([X210](bugs/X210-too-many-gaps-to-hide.md)). An unbounded list took 170 ms of a server for each open of a file with 300,000 gaps.

A list of what *may* be read has no such trouble, since it can be cut anywhere. Each page of a layout now brings *passes*: up to 32 ranges of one blob, under a seal.
A read brings the one pass that covers it.

| option, reasoned but for the last | |
|---|---|
| The ranges in the grant | a handle has one grant and many pages, and renewals would have to know which generation it is reading |
| A seal for each range | 16 bytes and an HMAC for each extent, of which one reply may have 300,000 |
| The true checksum as the pass | 32 bits, and as easily guessed as the erased bytes are |
| The whole blob, if its count of live bytes equals its size | that count lags while a release is queued, which is just after an erasure |
| **Passes that name no holder, time or generation** | they are good only beside a grant for the inode. So a reader of an older generation needs no special renewal, and the amending of grants (X240, X242, X243) goes with protocol 5 |

Clients fetch whole blocks, which one range must cover. The pages of an interleaved file each use a small part of every blob, so an open looks at up to 4,096 further extents
to lengthen its page's ranges. Opens went through as many before. A save's reply does not, as it is made in the sequencer.

An unsaved upload has no layout. Its receipt serves as the pass, for another handle of the same mount.

**Cost, not measured:** one HMAC for each stored blob of a layout, and one at the store for each read. In a file of well over 4,096 extents that were written in random order, ranges stay short,
so its blobs are fetched extent by extent and not in blocks.

## Proving that a file is open

A hold was proved by a look-up's signature ([X232](bugs/X232-hold-without-the-right-to-open.md)). Sending each hold's grant was the first design, but a session may have 262,144 holds, which would pass the 16 MiB of a message.
So a grant carries a proof of 8 bytes. Only a grant from a server of 0.2.0, which has none, is sent whole: without that, a mount that was upgraded before the servers would lose its open, deleted files at the retirement.
