# X231: a restore or a forced promotion undid later revocations

- **Found by** a tester of the first fixes.
- **Seen:** a revoked user could make changes again after a restore from an earlier backup, and after a promotion that gave up the site which had recorded the revocation, even once that site was back.
- **Cause:** revocations are rows of the metadata, and went back with it.
- **Fix:** `credential revoke`, `user remove` and `centre remove` also add a line to the file `revocations` beside `cluster.toml`. A restore makes the missing ones in its first record, and `twinfs promote` as soon as it has a primary.
- **Tests:** `TestX231...`.
- **Cost:** those commands fail, having revoked, if they cannot write there. The file must be copied to where a restore is run. If all of a holder's credentials are revoked again, so are any that the lost history issued after that.
- **Then:** [X840](X840-unlisted-revocations-are-undone.md).
