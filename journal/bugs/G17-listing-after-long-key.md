# G17. A listing after a long key left out the rest of a directory

- **Found by** the review of 0f0cbb5.
- **Showed.** A marker with a name of over 255 bytes.
- **Cause.** The server refused the name, and the walk took that for a directory that had gone.
- **Fix.** The name is cut to 255 bytes.
- **Test.** `TestG17...` in `test/s3`.
- **Cost.** None.
