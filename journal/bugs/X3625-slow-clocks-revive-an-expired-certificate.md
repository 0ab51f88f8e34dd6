# X3625. Slow clocks revive an expired certificate

- **Found by:** a review of what [KL74](KL74-a-clock-spared-tokens-from-a-revocation.md) left.
- **Shows:** If every server restarts with a slow clock, a certificate that expired within that error works again, unless it was revoked.
- **Cause:** Nothing on the grid then knows how long it was down.
- **Open.** A fix that might do: ask the issuer. A site that restarts alone could then serve no token without it.
- **Test:** `TestX3625...`, which is expected to fail.
- **Tried:** see [entry 427](../427-four-short-attempts-at-old-ways-in.md).
