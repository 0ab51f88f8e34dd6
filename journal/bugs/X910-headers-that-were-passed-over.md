# X910. WebDAV replaced a file on headers that it had misread

- **Found by** a tester of the clients.
- **Showed:** `Overwrite: false` overwrote. A `Destination` of `dst#1` or `dst?v=2` replaced `dst`. A push ignored its `Digest`.
- **Cause:** anything but `F` was taken for `T`, a URL's query and fragment were dropped, and only a pull read the digests.
- **Fix:** the first two get 400, and a push checks its digests before it sends anything.
- **Cost:** such a push may read the file twice.
- **Test:** `TestX910...` in `test/access`.
