# N1: changing a key as documented stops whatever used it

- **Found by** the review of 0f0cbb5.
- **Showed:** after `credential renew` and a revocation of the old serial, a running mount gave `EACCES`, and stores were shown as down.
- **Cause:** the file was read only at a handshake, and nothing ended the old connections.
- **Fix:** a refusal on a connection whose certificate has since been replaced ends that connection, and reaches the caller as a break (`transport/renewal.go`). Requests are then sent again, as after any break. Ending connections at each renewal was rejected: it would break transfers that need not be.
- **Test:** `TestN1...`, in `test/accounts/renewal_test.go`.
- **Cost:** each refusal makes the client read its credential's file.
