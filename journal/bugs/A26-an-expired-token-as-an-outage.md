# A26. An expired token looked like an outage

- **Found by** independent testing of tokens.
- **Showed.** A read on a mount waited for 26 s and gave `EIO`, changes gave `EROFS`, and the log blamed the servers.
- **Cause.** The reason why a renewal failed was dropped, so the router saw only connections that broke.
- **Fix.** The credential keeps it, and calls fail with a `wire.Lapse`: `EACCES` or 401, with the cause. Within the client it keeps an outage's kind, since `Unauthorized` would drop unsaved bytes and changes that a late renewal can still save. A gateway ends such a request at once.
- **Test.** `TestA26...` in `test/access`.
- **Cost.** A change no longer waits for a token that is renewed a moment late.
