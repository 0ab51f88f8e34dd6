# 427. Four short attempts at old ways in

In each of these the grid lacks a fact, so each attempt distrusts all that the fact would decide. Each patch is a line or two, and only the tests named here were run. None is applied.

| bug | patch | result |
|---|---|---|
| X3628 | [No undated account is trusted](patches/427-no-undated-account-is-trusted.patch) | Its test passes, with the rest of `salvage`'s. By reading, root then gets the salvaged files of every account that 0.2.0 made, unless a directory gave it a permanent identity |
| X3764 | [No low number for a user's own group](patches/427-no-low-number-for-a-group.patch) | Its test passes, with the rest of `accounts`'. By reading, `user add --uid 5000` then never gives gid 5000, even on a new grid, so imported files lose their group |
| X3625 | [An unknown clock ends a certificate](patches/427-an-unknown-clock-ends-a-certificate.patch) | `TestAShortLivedCertificateEndsByTheClockThatItNames` fails: a certificate that is in date dies with its server's clock. The bug's own test fails too, as its restarted server has no `Clocks` and never reaches the change |
| X3627 | [`admin/admin` is distrusted too](patches/427-distrusting-the-first-administrator.patch) | Its test fails earlier: no healthy status within a minute of the restore, presumably as the operator's own credential is refused. Gateways and nodes are not covered |

The first two would end their bugs, but break common use to close a rare case. Narrower fixes are left to try:

- X3628: distrust an undated account only if its record was written after the histories parted.
- X3764: apply the patch only on a grid that has run 0.2.0.
- X3627: spare the credential that orders the restore, as a promotion does.

X3623 was not attempted. Whoever can check an HMAC can make one, so it needs signed grants, with a change to credentials and to the protocol.
