# X460. A move that only looked at a cut-off site deleted the newer version

- **Showed.** `rclone moveto`, through one gateway, to a destination that had the older version already. It fetched nothing, repeated its DELETE until the link healed, and succeeded.
- **Cause.** X114's fix remembered only flagged GETs. This rested on a flagged HEAD or PROPFIND.
- **Fix.** Those are remembered too, and so is S3's 304. A current one ends such a doubt, but not that of a flagged GET. S3 no longer holds a symbolic link's deletion to the version of its target.
- **Tests.** `TestX460...` in `test/s3` and `test/access`.
- **Cost.** X114's, for more files. A listing that was asked for with `Twinfs-Stale: accept` is not remembered.

**Found by** a tester of X114's fix.
