# X1361. A change of an object's metadata made a writer's later saves vanish

- **Found by** a tester of the clients.
- **Showed.** After `CopyObject` onto itself, a program that had the file open saved successfully, to a file with no name.
- **Cause.** The copy made a new inode, as a PUT does.
- **Fix.** The record and the tags are set on the same file, on condition of its generation (`s3/metadata.go`). The record names that generation, so that a reader of an earlier one does not take it for its own.
- **Test.** `TestX1361...` in `test/s3`.
- **Cost.** A primary of release 0.1.0 refuses it (403). It brought [X1460](X1460-a-self-copy-changed-the-etag.md) and [X1461](X1461-a-refused-self-copy-was-partly-made.md), and left [X1430](X1430-a-self-copy-in-parts-orphans-a-writer.md) and [X1431](X1431-a-private-self-copy-orphans-a-writer.md).
