# X3035. After a user's tokens are revoked, her mount says to log in again, and then goes on refusing every call

- **Found by:** independent testing of `twinfs login`.
- **Class:** other promise.
- **Promise:** security.md: neither a renewal nor a revocation "needs a restart". The mount's log says "log in again".
- **Showed:** after `credential revoke user/ada` and a new login, commands worked. The mount still gave `EACCES` 40 s later, and an open file's `close` gave `EIO`. A mount whose credential's file is replaced recovers at once.
- **Cause:** `Credential.renew` runs only for a new connection, and then only near the certificate's end or after a refused handshake. A revoked certificate can still connect, so it is kept for up to 12 hours.
- **Fix:** when a request is refused for its token, the client asks the source again. If that has another token, it gets a certificate and makes its connections anew.
- **Test:** `TestX3035...` in `internal/auth/token/certs`.
- **Cost:** a revoked client reads its login's file up to four times a second.
