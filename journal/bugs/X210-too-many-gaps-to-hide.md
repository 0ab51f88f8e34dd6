# X210: a grant cannot hide all that is gone from a very fragmented file

- **Found by** a tester of the first fixes.
- **Seen:** what is left of G6. Only the first 256 unused ranges are hidden, and none in a file of over 4,096 extents. A stored blob's CRC-32C also covers its hidden bytes, which gives away four of them or confirms a guess. And whoever may read an earlier version can use another of the file's grants for its blobs, which does not hide what that version had lost.
- **Cause:** the list is made at each open and sent with each read, so it is bounded. Clients of 0.1.0 need the checksum, and pass nothing of a layout but that to a store.
- **Tried:** the list in the grant, which is G6's fix. Hiding more than is unused would fail honest reads.
- **Also built:** the same with no bounds. With 300,000 gaps an open took 170 ms of a server, the grant had 2.2 MB, and a store spent 60 ms on it at each read. With 1.8 million, which 60 saves make, it was 630 ms and 13 MB; a message holds 16 MiB, so an honest file a little worse could not be opened. Any writer could so stall the servers, and the checksums would still leak. It was dropped.
- **Why the stores cannot ask instead:** they would need to know what the file used when it was opened, and old generations' extents are not kept. Judging by the present one refuses honest readers.
- **Fix:** [passes](../131-passes.md) list what may be read, page by page, and a blob's checksum is shown only to whoever may read all of it. Stores want a pass once protocol 5 is retired. Inline blobs are blanked by their layout even before.
- **Tests:** `TestX210...` in `catalog`, `namespace` and `store`.
