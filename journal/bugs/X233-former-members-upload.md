# X233: a former member could keep a project's quota in use

- **Found by** a tester of the first fixes.
- **Seen:** a user who could no longer enter a project added a byte a week to an unfinished multipart upload. Ten weeks later it still counted against the project.
- **Cause:** rights were checked only when an upload was begun and joined, and each part renewed it.
- **Fix:** every upload keeps the path that it is meant for. A part, or any other change that would renew it, needs the right to make a file in the deepest directory of that path that exists, reached from the root. It counts against that directory's project.
- **Tests:** `TestX233...` in `meta/namespace`.
- **Cost:** each part walks the path. A former member's upload still counts for its last week.
