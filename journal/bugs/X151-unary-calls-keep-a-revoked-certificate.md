# X151: a unary call stays refused after a renewal

- **Found by** a tester of the first fixes.
- **Showed:** with a renewed credential in its file and the old one revoked, `TopUp` stayed refused until some stream used the same connection.
- **Cause:** N1's fix watched only streams.
- **Fix:** unary calls are watched in the same way (`transport/renewal.go`).
- **Test:** `TestX151AUnaryCallTakesUpARenewedCredential`.
- **Cost:** none.
