# X3623. A store's thief can forge grants

- **Found by:** a review of what [KL73](KL73-revoking-a-voter.md) left.
- **Shows:** Whoever steals a store's credential can forge grants until [the seal key is changed](../../docs/runbook.md#a-servers-credential-has-been-stolen).
- **Cause:** A store checks grants with the key that seals them.
- **Open.** No fix has been built, and it has not been shown that none is possible. What follows is from reading the code.
  Signing grants would pass the test, but is not enough. A store lets any other store read and write copies with no grant (`isServer` in `internal/store/grant.go`), for repairs and forwarded saves.
  The same key seals receipts, passes and links, too. So a fix needs a key that only metadata servers hold, and their signed order for each transfer between stores.
  That changes the credentials and the protocol, and 0.3.0's stores could check none of it. On a busy core, Go's benchmark of Ed25519 took 47 µs to sign and 94 µs to verify.
- **Test:** `TestX3623...`, which is expected to fail.
