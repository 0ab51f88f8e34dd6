# X3362. A revoked client kept its locks for as long as it went on trying to save

- **Found by** following up a revoked mount that kept its `flock` for 63 s.
- **Showed.** With `session_timeout` at 4 s, the lock was still held after a minute.
- **Cause.** Any change that arrived on a stream counted as a sign of its session's life, even one that was then refused.
- **Fix.** The primary checks such a stream's credential again each second. The locks then go after `session_timeout`, as a dead client's do. They do not go at once, since a renewed file or a new login carries on with the session.
- **Test.** `TestX3362...` in `test/attack`.
- **Cost.** One read of the accounts a second, for each client that is making changes.
