# X4060. A job in the same session takes a loss's report

- **Found by:** the fix of [X3707](X3707-another-job-takes-a-losss-report.md), as what that leaves.
- **Shows:** as X3707, if both jobs are in one session. By reading, it is also so if the mount cannot see the first job, or if that job's steps have sessions of their own, and the one that made the change has ended.
- **Cause:** the mount takes a session for a job.
- **Open.** Nothing tells a job's own `sync DIR` from its neighbour's: each is a child of the same shell. A process group is no job either, since an interactive shell gives one to each command.
- **Tried:** no `fsync` opens a directory while a session that lost a change there lives. This test then passes, but a job that has heard of its loss can never go on, and three other tests fail. See [441](../441-five-attempts-at-the-mount.md).
- **Test:** `TestX4060...`, which is expected to fail.
