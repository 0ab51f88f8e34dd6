# X916. A writer that was frozen through a cut was told that a change which readers had seen was refused

- **Found by** a tester of [X535](X535-a-refused-change-was-seen.md)'s fix.
- **Showed:** as X535, with the gateway or mount stopped just after it had sent the change.
- **Cause:** a client doubted a refusal only if it had itself seen an outage that was long enough for flagged reads.
- **Fix:** it also does if the change has been in flight for that long, and the epoch has changed.
- **Cost:** a true refusal after a failover gives `EIO` if it took over 4 s, for any reason.
- **Test:** `TestX916...` in `client/metaclient`.
