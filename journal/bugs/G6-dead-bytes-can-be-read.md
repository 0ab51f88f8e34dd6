# G6 = S11: bytes that were cut off or overwritten stay readable (open)

- **Seen:** a modified client read a secret that had been removed before its file was made public.
- **Cause:** a grant covers the whole of each of a file's blobs, and a layout brings an inline blob whole.
- **Not fixed:** three ways were weighed, and none was built. Sealed ranges in the layout cannot be demanded while clients of 0.1.0 must be served, since they send none. Dead ranges in the grant are unbounded, and a renewed grant would cut off a reader of an older generation. Rewriting blobs before a `chmod` copies a whole large file, and misses rights that are given in other ways.
- **Next:** sealed ranges, once the oldest protocol can be raised. The block cache must then stop reading whole blocks.
- **Tests:** `TestG6AReaderGetsNoBytesThatWereGoneBeforeTheyCouldRead` and `TestS11...`, both marked.
