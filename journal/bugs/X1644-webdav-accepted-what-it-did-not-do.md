# X1644. The WebDAV gateway offered and accepted what it did not do

- **Seen:** listings offered a lock, and `LOCK` got 405. By reading: a `DELETE` with `Depth: 0` took a whole tree, a `PUT` with `Overwrite: F` replaced the file, and `OC-Checksum` was not checked.
- **Fix:** [165](../165-what-a-gateway-accepts.md).
- **Test:** `TestX1644...` in `test/access`.
