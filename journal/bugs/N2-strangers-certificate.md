# N2: a stranger stops the grid with a certificate

- **Found by** the review of 0f0cbb5.
- **Showed:** one made-up certificate of 228 KiB cost a server 40 s of processor. A few hundred took the lease away, and kept it away after the stranger had left.
- **Cause:** `Verify` checked a short-lived certificate's signature with the key of the signer that it claimed, before that signer had been checked. The key had 800,000 bits.
- **Fix:** signatures are checked from the authority downwards, only Ed25519 keys are accepted, and scopes are read last (`Credential.authenticate`).
- **Test:** `TestN2...`, in `test/accounts/strangers_test.go`.
- **Cost:** none. The authority has never issued another kind of key.
