# X210: a grant cannot hide all that is gone from a very fragmented file (open)

- **Seen:** what is left of G6. Only the first 256 unused ranges are hidden, and none in a file of over 4,096 extents. A stored blob's CRC-32C also covers its hidden bytes, which gives away four of them or confirms a guess. And whoever may read an earlier version can use another of the file's grants for its blobs, which does not hide what that version had lost.
- **Cause:** the list is made at each open and sent with each read, so it is bounded. Clients of 0.1.0 need the checksum, and pass nothing of a layout but that to a store.
- **Tried:** the list in the grant, which is G6's fix. Hiding more than is unused would fail honest reads.
- **Next:** sealed ranges in each page of a layout, once the oldest protocol can be raised.
- **Test:** `TestX210AllThatIsGoneFromAFileWithManyGapsIsHidden`, which is expected to fail.
