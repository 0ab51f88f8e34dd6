# X550: a promotion that took over 30 s did not make its revocations again

- **Found by** a tester of the operator's tools.
- **Cause:** [X231](X231-revocations-are-undone.md)'s fix ran only if the command saw the site take writes, and it could not be run again.
- **Fix:** with revocations to make, it goes on waiting. Run again, it makes them.
- **Test:** `TestX550APromotionThatIsRunAgainMakesItsRevocations`.
- **Cost:** none.
- **Left:** the credentials work from the takeover until the command has revoked them. The order would have to carry the list; see [X361](X361-revoked-keys-come-back.md).
