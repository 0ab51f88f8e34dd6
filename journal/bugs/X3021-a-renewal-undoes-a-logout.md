# X3021. `twinfs logout` succeeds, and a renewal that was under way logs the user in again

- **Found by:** independent testing of `twinfs login`.
- **Class:** security.
- **Promise:** user-guide.md: "The login renews itself until your institution ends it, or you run `twinfs logout`."
- **Showed:** another command was waiting 1 s for the issuer when `logout` exited 0. Later commands acted as the user. A mount renews by the same code.
- **Cause:** `login.Forget` does not take the lock that `refresh` holds, which then saves the file again. Nor does the `Save` of `twinfs login`, so a renewal could also put the last login back over a new one.
- **Fix:** a logout and a login take the lock too.
- **Test:** `TestX3021...` in `internal/auth/token/login`.
- **Cost:** each waits for a renewal that is under way.
