# X1089. One failed read of `cluster.toml` kept a removed issuer trusted

- **Found by** a tester of N9's fix.
- **Showed:** the new file had the wrong owner at first. Once that was put right, the issuer's new tokens still worked.
- **Cause:** as in N9, in a second piece of code that followed the file.
- **Fix:** both use `config.Reloader`.
- **Cost:** none.
- **Test:** `TestX1089...` in `auth/token/certs`.
