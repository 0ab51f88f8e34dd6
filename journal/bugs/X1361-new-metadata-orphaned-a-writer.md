# X1361. A change of an object's metadata made a writer's later saves vanish

- **Found by** a tester of the clients.
- **Showed.** After `CopyObject` onto itself, a program that had the file open saved successfully, to a file with no name.
- **Cause.** The copy made a new inode, as a PUT does.
- **Fix.** The record and the tags are set on the same file, on condition of its generation (`s3/metadata.go`). The record names that generation, so that a reader of an earlier one does not take it for its own.
- **Test.** `TestX1361...` in `test/s3`.
- **Cost.** The record, the tags and a private mode are separate steps, so a request that fails may have set some. A primary of release 0.1.0 refuses it (403). A multipart upload, even of the object's own parts, and a private copy of another user's file still ask for a new file, and get one as a PUT does ([X1430](X1430-a-self-copy-in-parts-orphans-a-writer.md), [X1431](X1431-a-private-self-copy-orphans-a-writer.md)).
