# X3852. A link to share outlives its seal key

- **Found by:** independent testing of the core, against each promise.
- **Class:** lets the wrong person in.
- **Promise:** runbook.md: "the old key is useless once `twinfs credential seal-key` says that all have only the new one". That command's help says that the drop ends links.
- **Showed:** the key was changed as the runbook says, with the gateways restarted before `drop`. A link was used between that restart and the drop.
  15 s after all had only the new key, it read what had just been saved. If it is not used in between, it is refused.
- **Cause:** only `Issuer.identifyLink` checks the seal, when a gateway redeems the link for a short-lived certificate. `pool.enter`, in `internal/access/gateway/pool.go`,
  then keeps that visitor for as long as it is used once a minute. By reading, that lasts up to 12 hours, and holds for a link that the key's thief has sealed too.
- **Fix:** a gateway redeems a link again if it is used over a second after the last time. Only a refusal ends it, so links still work through faults.
- **Test:** `TestX3852...`.
- **Cost:** a handshake a second for each link in use. The runbook now allows that second, as a check at every request would let any stranger load the metadata servers.
