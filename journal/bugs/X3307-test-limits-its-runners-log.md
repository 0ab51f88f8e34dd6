# X3307. A test's limit on file sizes broke its runner's log

- **Found by** CI: `auth/token/login` passed, and then failed with "testlog.txt: file too large".
- **Cause:** `TestX3022...` sets `RLIMIT_FSIZE` to zero. Without `-count`, `go test` has the process log the files that it opens, and that buffer filled just then.
- **Fix:** the test runs in a process of its own.
- **Test:** `go test ./internal/auth/token/login`, with no flags. Whether it failed depended on the length of `TMPDIR`.
