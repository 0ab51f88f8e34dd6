# D8. A good token got 401 while its issuer's keys could not be fetched

- **Found by** an independent review.
- **Showed.** The issuer answered discovery, but not for its keys.
- **Cause.** Every failure of go-oidc's `Verify` was a refusal, and each hour the keys were dropped before new ones had come.
- **Fix.** A failure to fetch is `Unreachable`, and the last keys that arrived serve until newer ones do.
- **Test.** `TestD8...` in `internal/auth/token`.
- **Cost.** None.
