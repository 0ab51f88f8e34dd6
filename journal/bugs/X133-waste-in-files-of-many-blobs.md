# X133 (open): a version of a file of over 8,192 blobs is not charged for all its dead bytes

- **Seen:** a mostly dead blob that comes after the first 8,192 is kept for nothing, so its owner can pass their quota.
- **Cause:** K5's fix looks at the blobs, and a transaction's cost must be bounded.
- **Test:** `TestX133AVersionIsChargedForDeadBytesHoweverManyBlobsItsFileHas`, marked.
- **Not tried:** a count of dead bytes in the file's head, which is a new format.
