# X1062. `twinfs promote` could tell of a forced promotion that had not happened

- **Found by** reading. It has not been seen on a grid.
- **Cause:** the command waited only for the site to take writes. If that won an ordinary election first, the command still said that every access key was revoked.
- **Fix:** it looks at whether the epoch has leapt, and otherwise says that the order did nothing. It still succeeds, since the site has the lease and nothing is lost.
- **Cost:** none.
- **Test:** `TestX1062...` in `admin/status`.
