# X3633. A flagged mark ignores a renamed directory

- **Found by:** a review of what [X3111](X3111-a-renamed-directory-marks-no-file.md) left.
- **Shows:** A flagged `user.twinfs.sites` can name both sites for a file whose directory was renamed while one was away.
- **Cause:** `markOf` leaves a stale answer alone, as clients learn from it whether their own site has the contents.
- **Fix:** a stale answer is marked like any other, and a second field names the site that has only the contents.
- **Test:** `TestX3633...`.
