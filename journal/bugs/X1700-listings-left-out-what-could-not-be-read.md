# X1700. Listings left out what the caller could not read

- **Shows:** a directory is closed to Bob after he has mirrored its bucket. His next `aws s3 sync --delete` removes his copies of its files, and exits 0. Both gateways also left out a symbolic link that he could no longer follow.
- **Cause:** a refusal was taken for an absence.
- **Fix:** the page that reaches such a directory fails, and names it. Such a link is listed with its own size, and a `GET` of it is refused. WebDAV's directories and `twinfs sync --delete` were already right, and the test now holds them to it.
- **Not chosen:** ending the page early, and failing the next. A script that reads only a first short page would miss the failure. Failing the listing for a link: anyone who can write one directory could then stop even delimited listings of it.
- **Cost:** one closed directory stops recursive listings of all that is above it. Clients' `--exclude` does not help, as they filter afterwards.
- **Tests:** `TestX1700...` in `test/s3` and `test/access`.
