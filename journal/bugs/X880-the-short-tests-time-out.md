# X880: `go test ./...` timed out

- **Found by** a tester of the README's quick start.
- **Showed:** from a fresh clone, on four busy cores, the package `test` met Go's limit of ten minutes, and failed.
- **Cause:** 50 bugs' tests there, and 24 in `test/posix`, were not marked as long. CI runs each in a process of its own, so it never added up their times.
- **Fix:** they call `gridtest.Long`, as the other bugs' whole-grid tests do.
- **Test:** `TestX880...`, in `test/layout`.
- **Cost:** by hand they need `TWINFS_TEST_LONG=1`. CI sets that, and runs them all as before.
