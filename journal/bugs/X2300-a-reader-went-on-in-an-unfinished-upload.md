# X2300. A flagged reader went on in the parts of an unfinished upload

- **Found by** [the audit](../283-auditing-snapshots-relays-and-short-cuts.md), once, as PR23. It also broke limits.md's "They never give other bytes".
- **Showed:** a program opened a file on a mount at a cut-off site, and read the rest after the heal. It got bytes that nobody had saved as that file.
- **Cause:** the file came from a multipart upload, whose `Join` only that site had. The heal cut the `Join`, so the same inode was an unfinished upload again, with a trailer after each part. The open file followed its inode.
  If the upload was then joined from other parts, the reader got some of each object.
- **Fix:** an inode records when it was joined, and a flagged handle takes any other time for another file. It reads on in its own, or gets `EIO`. See [290](../290-a-joined-file-is-not-its-upload.md).
- **Test:** `TestX2300...`, on real processes. Without the fix it gives both mixtures, and `fstat` shows the upload.
