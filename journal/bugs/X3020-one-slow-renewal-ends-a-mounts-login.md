# X3020. One slow renewal ends a mount's login for good, and its job's save gets `EROFS`

- **Found by:** independent testing of `twinfs login`.
- **Class:** other promise.
- **Promise:** user-guide.md: "The login renews itself until your institution ends it, or you run `twinfs logout`."
- **Showed:** the issuer, which accepts each refresh token once, answered one renewal in 6 s. On a healthy grid the job's save then gave `EROFS`, and a command said `invalid_grant`. With 3 s all is well.
- **Cause:** `certs.KeyDialer` gives the token's source and the servers 5 s together, though `login` means to allow the issuer 20 s. The request is cancelled after the issuer has spent the refresh token, so the new one is never saved.
- **Fix:** once the issuer has been asked, the renewal runs for its own 20 s, whatever becomes of its caller.
- **Test:** `TestX3020...` in `internal/auth/token/login`.
- **Cost:** Ctrl-C can take that long; a second one ends the command at once. An answer that is lost, or later still, ends such a login.
