# X1430. A copy onto itself in parts made a writer's later saves vanish

- **Found by** [X1361](X1361-new-metadata-orphaned-a-writer.md)'s fixer, as what that leaves. A tester showed it on a mount.
- **Showed:** with no fault. After a multipart upload whose parts are all copied from its own key, a program that had the file open saves successfully, to a file with no name.
  That breaks PR2, as only the metadata was to change.
- **Cause:** the end of a multipart upload always put a new inode under the name.
- **Fix:** such a part notes its offset in the source. If the parts are the whole of one generation, in order, the metadata is set in place as for `CopyObject`, and the upload is then dropped (`s3/complete.go`).
- **Test:** `TestX1430...` in `test/s3`.
- **Cost:** the object keeps its ETag, and does not get one made of the parts'. A primary of release 0.1.0 refuses it (403), and parts that went through a gateway of that release can still make a new file.
  If the upload cannot be dropped, it stays until it is aborted or expires. An abort that races with the end can succeed beside it.
