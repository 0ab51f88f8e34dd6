# X3624. A token of the last seconds escapes a revocation

- **Found by:** a review of what [KL74](KL74-a-clock-spared-tokens-from-a-revocation.md) left.
- **Shows:** If the servers' clocks are about a second slow, a token from just before `credential revoke` can escape it.
- **Cause:** The issuer's `Date` header tells its time only to a second, so a smaller error is not allowed for.
- **Fix:** every token is dated as if the issuer's clock were 2 s further ahead than it seems. That also covers the revocations of a restore.
- **Test:** `TestX3624...`.
- **Cost:** a token from the 3 s after a revocation may be refused too. That alone failed `TestTokens`, which logs in again at once, so the command now waits that long.
