# X843: after `node replace`, a gateway told a revoked user to try again

- **Found by** a tester of the operator's tools.
- **Showed:** 503, "no metadata server can answer", instead of 401, for as long as the user kept asking. No access was given.
- **Cause:** the gateway's short-lived certificate for the user was from the replaced server, so every handshake failed. The refusal of its renewal was dropped.
- **Fix:** a credential remembers that refusal, and the gateways then redeem the request's proof afresh.
- **Tests:** `TestX843...` in `test/access` and `test/s3`.
- **Not covered:** a mount with such a login still says only that the servers are out of reach.
