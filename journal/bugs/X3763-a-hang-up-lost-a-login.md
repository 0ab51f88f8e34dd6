# X3763. A hang-up during a renewal lost the login

- **Found by:** a tester's lead.
- **Showed:** a command that got SIGHUP while the issuer answered left the spent refresh token on the disk.
- **Cause:** only SIGINT and SIGTERM waited for a renewal.
- **Fix:** `twinfs` holds SIGHUP until the login is saved, and then sends it again.
- **Test:** `TestX3763...`.
