# 77. Locks expire before sessions

*2027-01-05.*

After a cut of 70 s, files that had never been locked failed: `EIO` at the close of a 1 GiB file, and `ESTALE` for one that had been
unlinked. A session ended after 30 s of silence so that others could have its locks. Its end was also the fence that kept its late
changes out. But the session owns uploads and open references as well, and those went with it.

The options were reasoned, and only the last was built:

- *A longer time-out.* Everyone who waits for a dead client's lock would wait that long.
- *Let the next session inherit the last one's uploads.* Something must then keep them meanwhile, prove who may inherit them, and say what
  became of the changes in flight. That is a session under another name.
- **Expire the locks alone.** After `session_timeout` (30 s) the primary releases a silent session's locks, and in the same transaction
  raises its *lock epoch*. Every change names the epoch that its client knew when it checked its locks, and is refused if that has passed.
  The session itself ends after `session_autoclose` (10 min), or with its locks if it has no file open. Ceph has the same two times.

Outcomes now outlive the locks, so a change that was in flight is answered exactly, where it used to be of unknown outcome.
What a silent session retains counts against the users who have the files open, as before.

**What the test also found.** A mount checked its locks before a rename, an unlink or a change of attributes, and the router sent a change again when
the first attempt was refused for its session. So the first such call after a cut was made though its lock was gone. The check is now repeated for each attempt.

**The price.** A new primary does not know what a session holds until it reports, and deletes nothing meanwhile. A client that is missing after a
failover therefore delays the freeing of space by 10 minutes, not 30 s. Writing every open reference to the journal would end that, at the
cost of two keys for each file that stays open for seconds, and of a window in which a new reference is unprotected. We chose not to guess.

**Not covered.** A client reports an open file within 2 s. One that is cut off sooner, with no failover, has not protected that file.
That was [later closed](099-freeing-waits-for-reports.md).
