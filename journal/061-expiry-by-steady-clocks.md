# 61. A grant or a short-lived certificate names the clock that it ends by

*2027-01-04.*

Grants expired by a steady clock that the primary passed to every server. An audit stepped the clocks of eleven machines by hours, cut the
power, and started one site alone. With no primary each server had only its own clock, and stores took fresh grants for expired: one flagged
read in five failed with `EACCES`, 26,296 in all. Saves that waited through a restart of all servers failed so too: a store judged the grant
before it had heard a primary, which a test later reproduced. And a site a day ahead refused the gateways' passes, for 44 `EIO`.

## The first fix was wrong

A store that had heard no primary for 3 s allowed grants to read a day more. We reckoned the cost as a revoked user reading again what they
had read before. A review showed that it was more. A grant names a file, not a generation, and the names of copies can be guessed, so later
contents could be read too. One store's losing touch was enough. And it did nothing for saves or passes.

## The options

These were reasoned, not measured.

- *Judge no expiry without a primary.* Any grant that was ever given would then work again.
- *Ask a metadata server for the time.* After a restart the two at a site differ, and a store cannot tell whose grant it has.
- *Keep the clock on disk.* Nothing measures the time for which the power was off.
- *Let stores ignore a short-lived certificate's end, as grants end anyway.* Metadata servers would still refuse each other's passes.
- **Name the clock.** Each has a random number, which is sealed into grants and signed into passes. A server keeps the last 64 that it has
  heard of, against its monotonic time, and reads them with no lock. For any other it asks all four metadata servers, at most ten times a second.

A grant on a clock that none of them knows has expired, and the client fetches another. If none answers, the store says "out of reach". That
would stop reads of open files from a store that has restarted with no server left, so there it accepts a grant to read that is dated
within five minutes of its own time of day. A wrong clock moves that window, but does not widen it.

## Passes

A short-lived certificate whose clock has died goes by the date that it bears, so a restart of all servers does not need the issuer to be up. A client that is
refused gets a new one. The first whole-grid test of this failed: a read gave up on the servers after 2 s, while one spent 1.5 s asking
a dead site about the clock. A handshake now waits 0.4 s at most, and a read made with a short-lived certificate waits 3 s longer.

Every server now takes the signer's word for a short-lived certificate's life, so one signer a day behind would have revived yesterday's tokens everywhere. So tokens
are judged by their issuer's clock, as the `Date` of its answers shows it, whenever the server's own disagrees with that.

## The trash

It went by the primary's time of day, so a step ahead emptied it, and so did a step back and its correction. A file is now dated by the later of
that and the steady clock. It expires by the earliest of those two and of every metadata server in reach. Other deletions wait on monotonic time.
