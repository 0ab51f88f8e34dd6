# X1061: a restore or a forced promotion revived an administrator's credential that the list lacked

- **Found by** [X840](X840-unlisted-revocations-are-undone.md)'s fixer; it was what was left of that.
- **Showed:** as X840, for administrators.
- **Cause:** they were all spared, since one is needed to issue new credentials.
- **Fix:** theirs are refused too (`accounts/distrust.go`), but for `admin/admin`'s, and the one certificate that ordered the promotion, whose command has more to do.
  One that the authority has signed since is accepted though it is not listed, so that a grid with no administrator left can have one again.
- **Cost:** other administrators, and their mounts, are shut out until their credentials are renewed. So is the promoter, if the server restarts between the order and its first record.
  One that is issued offline afterwards goes by the authority's clock, and the stores and access keys refuse it until it has been renewed online. The key `ar` also has a serial.
- **Left:** [X1240](X1240-spared-credentials.md).
- **Tests:** `TestX1061...` in `test` and `accounts`.
