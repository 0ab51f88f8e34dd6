# X1303. A share link that was withdrawn during a PUT of its file went on working

- **Found by** a tester of the clients: 16 times in 30, beside a job that kept uploading.
- **Cause:** a change by path is a look-up and then a change by inode. A PUT in between copied the mark to a new inode, and the withdrawal succeeded on the old one.
  Making a link, S3's tagging, and Go's `Chmod`, `Chown` and `SetXattr` had the same race.
- **Fix:** such a change says `by_name`, and the server refuses it if the file has no name left. The client then follows the path again, up to 32 times.
- **Test:** `TestX1303...` in `test/access`.
- **Cost:** a field in protocol 5, which a primary of 0.1.0 ignores. One more look-up to set S3's tags. [X1305](X1305-change-lost-to-another-name.md) remains.
