# X3633. A flagged mark ignores a renamed directory

- **Found by:** a review of what [X3111](X3111-a-renamed-directory-marks-no-file.md) left.
- **Shows:** A flagged `user.twinfs.sites` can name both sites for a file whose directory was renamed while one was away.
- **Cause:** `markOf` leaves a stale answer alone, as clients learn from it whether their own site has the contents.
- **Open.** No fix has been tried. One that might do: send the mark and the contents' sites in two fields.
- **Test:** `TestX3633...`, which is expected to fail.
