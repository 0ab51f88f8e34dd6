# X231: a restore or a forced promotion undoes later revocations (open)

- **Seen:** a revoked user could make changes again after a restore from an earlier backup, and after a promotion that gave up the site which had recorded the revocation, even once that site was back.
- **Cause:** revocations are rows of the metadata, and go back with it. `twinfs salvage` compares only files.
- **Fix:** none was tried. It takes a record outside the grid, such as a list beside `authority.pem` that both commands replay. Reading the history that was given up would help only if its site returns.
- **Tests:** `TestX231ARevocationOutlastsARestore` and `TestX231ARevocationOutlastsAForcedPromotion`, expected to fail.
