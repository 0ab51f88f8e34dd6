# X4341. A rollback of a renamed directory fails on unchanged files

- **Found by:** independent testing of [X4330](X4330-a-repeated-rollback-of-a-moved-directory.md)'s fix, which brought it in. Nothing is lost.
- **Promise:** a rollback fails if it left something, and vouches for the files that it puts back (versions.md, limits.md).
- **Showed:** with a site and one of the other's stores down, a renamed directory was rolled back under its new name. That removed a new file, which was all that differed.
  It then said that the unchanged files on that store "cannot be put back", and exited 1. It succeeds without the rename, and did before the fix.
- **Cause,** as read: `start` in `client/history/plan.go` takes any directory that has got its name since for one that was moved back, even if it had another name then.
- **Fix:** a directory counts as moved back only if it had this name at the time.
- **Test:** `TestX4341...` in `client/history`.
