# X3022. One command that renews the login while the home directory is full ends it for good

- **Found by:** independent testing of `twinfs login`.
- **Class:** other promise.
- **Promise:** user-guide.md: "The login renews itself until your institution ends it, or you run `twinfs logout`."
- **Showed:** with the home full, `twinfs token` exited 0 with no warning. Once there was room again, commands said `invalid_grant`. The issuer accepts each refresh token once.
- **Cause:** `Login.refresh` spends the refresh token before it knows that it can save the next, and `savedToken` drops the error because the new access token is good.
- **Fix:** the new file is filled and synced before the issuer is asked. Without room the refresh token is left unspent, and once the token has expired the error names the cause.
- **Test:** `TestX3022...` in `internal/auth/token/login`.
- **Cost:** one more sync. A copy-on-write file system that fills between the two writes can still refuse the second.
