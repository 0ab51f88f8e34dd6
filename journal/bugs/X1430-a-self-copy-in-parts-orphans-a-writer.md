# X1430. A copy onto itself in parts makes a writer's later saves vanish (open)

- **Found by** [X1361](X1361-new-metadata-orphaned-a-writer.md)'s fixer, as what that leaves. A tester showed it on a mount.
- **Shows:** with no fault. After a multipart upload whose parts are all copied from its own key, a program that had the file open saves successfully, to a file with no name.
  That breaks PR2, as only the metadata was to change.
- **Cause:** the end of a multipart upload always puts a new inode under the name.
- **Left to try:** noting each part's source range, and setting the metadata in place if the parts are the whole of one generation, in order. It has not been built.
- **Test:** `TestX1430...` in `test/s3`, marked as a known bug.
