# G6 = S11: bytes that were cut off or overwritten stay readable

- **Found by** the review of 0f0cbb5.
- **Seen:** a modified client read a secret that had been removed before its file was made public.
- **Cause:** a grant covered the whole of each of a file's blobs, and a layout brought an inline blob whole.
- **Fix:** a grant lists the ranges that were unused when the file was opened, stores refuse them, and inline ones are blanked. A renewal hides no more than the grant that it renews, so a reader of an older generation goes on. A blob that is wholly unused needs its checksum, as with versions.
- **Beside 0.1.0:** its clients pass the list on unread, and ask for just what they need when a whole block is refused. Its stores check the first seal, which is as it was. The low bits of the sealed expiry show that there is a second, so the list cannot be stripped. Nothing depends on what a client claims to be. Nothing is hidden by a server of 0.1.0, or from a file that was opened through one.
- **Tests:** `TestG6...` in `test/attack` and `namespace`, and `TestS11...`.
- **Cost:** protocol 5 has two more fields. An open to read goes through up to 4,096 extents, and a grant may be a few KiB longer. A block with hidden bytes is neither cached nor read ahead, and a client of 0.1.0 is first refused it by each store, which logs that.
- **Left:** X210.
