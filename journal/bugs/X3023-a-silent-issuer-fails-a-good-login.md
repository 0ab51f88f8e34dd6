# X3023. While the issuer is silent, a command whose token is still good fails, and blames the grid

- **Found by:** independent testing of `twinfs login`.
- **Class:** other promise.
- **Promise:** user-guide.md: commands use the login. `savedToken` means to fall back on a token that has not expired.
- **Showed:** with 115 s of the token left, `twinfs ls` waited 25 s and said "out of reach ... `twinfs status` says what is down". The same token in `BEARER_TOKEN` worked.
- **Cause:** in a token's last two minutes `login.Dialer` tries to renew it for 20 s, and `certs.KeyDialer` tries again. That uses up the 5 s in which the servers were to be asked.
- **Fix:** the servers' time starts once the source has answered. After a failure, a program leaves the issuer alone for 30 s, while its token is good.
- **Test:** `TestX3023...` in `internal/auth/token/login`.
- **Cost:** the command still waits 20 s for a silent issuer. One that left sooner could lose the answer, and so the login (X3020).
