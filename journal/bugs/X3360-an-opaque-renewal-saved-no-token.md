# X3360. A renewal that brought only an opaque token saved an empty one

- **Found by** reading the code of `twinfs login`.
- **Showed.** A token that was still good was replaced by none, and commands blamed `BEARER_TOKEN`. OpenID Connect lets a renewal leave out the ID token.
- **Cause.** `take` did not check its fallback.
- **Fix.** The old token stays, with the new refresh token. Once it has expired, the error says that the issuer gave none.
- **Test.** `TestX3360...` in `internal/auth/token/login`.
- **Cost.** None.
