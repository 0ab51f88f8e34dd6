# X3624. A token of the last seconds escapes a revocation

- **Found by:** a review of what [KL74](KL74-a-clock-spared-tokens-from-a-revocation.md) left.
- **Shows:** If the servers' clocks are about a second slow, a token from just before `credential revoke` can escape it.
- **Cause:** The issuer's `Date` header tells its time only to a second, so a smaller error is not allowed for.
- **Open.** No fix has been tried. One that might do: date the revocation two seconds ahead.
- **Test:** `TestX3624...`, which is expected to fail.
