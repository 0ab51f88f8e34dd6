# KL74. A slow primary or a fast issuer spared tokens from a revocation

- **Found by** a review of the manual's limits.
- **Showed.** With the servers' clocks an hour slow, a token worked after `credential revoke`.
- **Cause.** The primary's time of day was compared with the token's `iat`, which is by the issuer's clock.
- **Fix.** A token is dated by the servers' steady clock, if the issuer's `Date` header shows that to be behind. A revocation is dated no earlier than by that clock. To date it a minute ahead instead would keep every user from logging in again, and miss larger errors.
- **Test.** `TestKL74...` in `internal/meta`.
- **Cost.** If the servers started with slow clocks that have since been set, a revoked user must wait that long to log in again.
- **Left.** A header tells the time to a second, so a token of the last two seconds can escape if the clocks are about that slow. If every server restarts with a slow clock, a certificate that expired within that error works again, unless it was revoked.
  Nothing on the grid then knows how long it was down. To refuse such certificates would need the issuer, and a site that restarts alone must serve reads without it.
- **Still open:** [X3625](X3625-slow-clocks-revive-an-expired-certificate.md).
