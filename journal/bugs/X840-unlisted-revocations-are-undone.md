# X840: a restore or a forced promotion revived credentials that the administrator's list lacked

- **Found by** a developer, as part of [X361](X361-revoked-keys-come-back.md).
- **Showed:** a user's credential that was revoked from another folder, or whose list was not copied, worked again. After a promotion, a listed one also worked until the command had revoked it again.
- **Cause:** the only other record was on the disks that are lost.
- **Fix:** both revoke every certificate and token of every user and centre, in their first record (`accounts/distrust.go`).
- **Cost:** users and centres are shut out until each has a new certificate, or has logged in again, even after a promotion that loses nothing. Links to share end, and a save that is tried meanwhile fails for good.
  Their certificates can no longer be issued offline, and tokens that do not say when they were issued no longer work. Tokens go by the clock of the machine that restores or is promoted.
  Two new keys, one or both read for each such request. A server of release 0.1.0 ignores them, and what it issues afterwards must be issued again.
- **Left:** [X1061](X1061-an-administrators-revocation-is-undone.md), since fixed, and [X1240](X1240-spared-credentials.md).
- **Tests:** `TestX840...` in `test` and `accounts`.
