# X4540. A store did not time its large uploads

- **Found by:** reading the merge of [the path of bytes](../475-bytes-at-the-networks-speed.md) with [the choice of stores](../456-where-it-will-be-done-soonest.md). It was in no release.
- **Class:** slowness.
- **Showed:** a store's heartbeats had no time for streams, whatever it was sent. So a slow disk declined no large upload, and was never marked for them.
- **Cause:** one series timed `Write` and a helper round `Commit`. The other took uploads past both. Only repair's copies still used them, and no test required a stream to be declined.
- **Fix:** the writer times its own writes and its commit, so no caller can go round that.
- **Test:** `TestX4540...` in `internal/store`.
