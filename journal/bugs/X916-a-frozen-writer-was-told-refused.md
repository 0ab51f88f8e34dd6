# X916. A writer that was frozen through a cut was told that a change which readers had seen was refused

- **Found by** a tester of [X535](X535-a-refused-change-was-seen.md)'s fix.
- **Showed:** as X535, with the gateway or mount stopped just after it had sent the change.
- **Cause:** a client doubted a refusal only if it had itself seen an outage that was long enough for flagged reads.
- **Fix:** it also does if the epoch has changed, and it was frozen during a call that took that long, or had no primary for that long.
- **Failed:** doing so after any call that took that long, which was [X984](X984-a-true-refusal-after-hung-disks.md).
- **Cost:** a true refusal after a failover gives `EIO` in those cases.
- **Test:** `TestX916...` in `client/metaclient`.
