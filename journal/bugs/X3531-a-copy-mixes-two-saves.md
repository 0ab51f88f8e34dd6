# X3531. A copy mixes two saves

- **Found by:** independent testing of the commands, against 0.3.0.
- **Class:** wrong answer.
- **Promise:** limits.md: the commands "read one generation from start to end". The help of `sum` says so too.
- **Showed:** `twinfs cp` began just before a job closed its file, and the job then saved it again in place. The copy had 96 KiB of the first save and the rest of the second, and the command succeeded. 0.3.0 gives one generation.
- **Cause:** since U3, `openToRead` in `agent/serve_files.go` shares the writers' vnode if it has unsaved work, and so follows every later write and save. Only shrinking is noticed. A source on a local disk fails with "changed while it was read".
- **Fix:** the read fails once the file has been rewritten. Bytes that are added at its end on this mount do not count.
- **Test:** `TestX3531...` in `test/posix`.
