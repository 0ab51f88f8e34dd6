# X3535. Two machines spend one refresh token

- **Found by:** independent testing of logins.
- **Class:** other promise.
- **Promise:** `inTurn` in `login/device.go`: a user's programs take turns, since many issuers "end the login if they see it twice".
- **Showed:** with the login in a home on twinfs, commands that began together on two mounts each sent the same refresh token. On one mount it is sent once. 0.3.0 does the same.
- **Cause:** the turn is a `flock` on the login's directory, which holds on one machine only (Z5).
- **Fix:** the turn is also a lock on the login's own file.
- **Test:** `TestX3535...` in `internal/auth/token/login`.
