# X3707. Another job's `fsync` of a directory takes a loss's report

- **Found by:** a review of J34's fix.
- **Shows:** a job's rename was written behind, and lost. Another job of that user's called `fsync` on a directory above, and got the `EIO`. The first job then overwrote its only copy.
- **Cause:** any such `fsync` [opens the directories again](../350-a-loss-closes-its-directories.md), for all of the user's programs.
- **Fix:** each change that is written behind carries its caller's session. A directory opens only when every session that lost a change there has had the report, or has ended.
  To let only the directory's own `fsync` open it would not do: SQLite and editors sync the directory that they work in.
- **Cost:** one `getsid` for each such change. `sync DIR` in another terminal opens nothing while the job runs, and a daemon that syncs no directory must be restarted. The log names one of its processes.
- **Test:** `TestX3707...`
- **Still open:** [X4060](X4060-a-job-in-the-same-session-takes-a-losss-report.md).
