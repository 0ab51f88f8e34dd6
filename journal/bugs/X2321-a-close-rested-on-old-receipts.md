# X2321. A close rested on receipts from before its stores were lost

- **Found by** a story of [the audit](../../test/audit/README.md), as PR1. No release had it.
- **Showed:** a program wrote 96 MiB, and then all of one site's stores were wiped. Its `close` succeeded in 20 ms, and the file was marked as being at both sites. Release 0.2.0 waits for a new copy.
- **Cause:** each [stripe](../260-striping-a-stream.md) was an upload that ended when it was full. So the `close` of a whole number of stripes asked no store, and the primary had not yet missed them.
- **Fix:** [stripes are deleted](../295-stripes-are-deleted.md).
- **Test:** the story `a_sites_stores_are_lost_just_before_a_long_files_close`, which fails with stripes.
