# X1460. Two writers with one `If-Match` both succeeded, though the first changed the ETag

- **Found by** a tester of the fix of [X1361](X1361-new-metadata-orphaned-a-writer.md), which brought it.
- **Showed.** With no fault, on a file that a mount had saved: two copies onto itself both got 200 in 11 of 15 tries, and a copy and a PUT in 1 of 15. That breaks PR58.
- **Cause.** The copy gave the object its MD5 as a new ETag, but kept the inode and generation, which are all that the primary checks.
- **Fix.** It keeps the ETag (`s3/metadata.go`). Both may still succeed, in an order that explains it, as for any object whose ETag is its MD5.
- **Test.** `TestX1460...` in `test/s3`.
- **Cost.** Such a copy no longer gives a file an MD5 for its ETag. `If-Match` is no compare-and-swap of metadata.
