# X3022. One command that renews the login while the home directory is full ends it for good

- **Found by:** independent testing of `twinfs login`.
- **Class:** other promise.
- **Promise:** user-guide.md: "The login renews itself until your institution ends it, or you run `twinfs logout`."
- **Showed:** with the home full, `twinfs token` exited 0 with no warning. Once there was room again, commands said `invalid_grant`. The issuer accepts each refresh token once.
- **Cause:** `Login.refresh` spends the refresh token before it knows that it can save the next, and `savedToken` drops the error because the new access token is good (read).
- **Fix:** open. Set the room aside before asking the issuer, and otherwise leave the refresh token unspent and say why.
- **Test:** `test/finds/X3022-a-full-home-ends-a-login.py`.
