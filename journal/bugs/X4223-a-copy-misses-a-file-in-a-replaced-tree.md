# X4223. A copy misses a file in a replaced tree

- **Found by:** independent testing of X4160's fix.
- **Promise:** `COPY` and `MOVE` replace a tree in one step (gateway.md), and a pause costs only time.
- **Showed:** a tree was replaced by one with the same files, while another gateway was paused. That one's WebDAV `COPY` or S3 copy of one of the files got 404. A `GET` never did, nor did 1,200 copies with no pause.
  An `open` on a paused mount gave `ENOENT` too, as the kernel follows a path one name at a time.
- **Cause:** `Follow` in `internal/access/resolve/resolve.go` opens the file's directory, and then asks that for the name. By then the old tree has been emptied. Nothing follows the path again.
- **Fix:** a copy begins again if its source goes after it was found, up to eight times over WebDAV and four over S3. Then it gets 409 or `SlowDown`; a part's copy gets that at once.
  Mending only `Follow` would not do: the look-ups of the source's rights, and the open, have the same gap. The mount's `open` is unchanged.
- **Test:** `TestX4223...` in `test/access`, for WebDAV. The tester's script, which copied over S3 too, passed.
