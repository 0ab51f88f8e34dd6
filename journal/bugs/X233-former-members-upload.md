# X233: a former member can keep a project's quota in use (open)

- **Seen:** a user who could no longer enter a project added a byte a week to an unfinished multipart upload. Ten weeks later it still counted against the project.
- **Cause:** rights are checked when an upload is begun and joined. Each part renews it, and only its maker can see or abort it.
- **Fix:** none was tried. Checking the directory at each part is not enough: it may be gone, or be the user's own. Administrators need a way to list and abort others' uploads. Revoking the user ends it in a week.
- **Test:** `TestX233AFormerMemberCannotKeepAProjectsQuotaInUse`, expected to fail.
