# X4221. An upload gives up on a slow failover

- **Found by:** independent testing of X4112's fix.
- **Promise:** changes wait out a failover, for about 7 s (limits.md).
- **Showed:** a site died, and its failover took 5.5 s. A plain `PUT` succeeded. A WebDAV upload whose body ended meanwhile got 503, as did an S3 copy whose key was also reading. `twinfs mv` exited 1.
  In a run of a wider script, so did a credential's first `PUT`, and an S3 `DELETE` of no object. Each was refused up to a second before the plain `PUT` would have been.
- **Cause,** as read: `aliasCheck` in `internal/access/gateway/change.go` looks at the name after the body, with no `AwaitCurrent`. Nor does `twinfs mv` call that.
  The S3 gateway takes `staleBefore` before it waits, so another request's flagged answer during the wait counts as the change's own.
- **Fix:** the gateways now wait at both places. In the script the upload and the S3 copy then succeeded; the copy has no other test.
  `twinfs mv` looks first, and if an answer was flagged it waits and looks again. An `AwaitCurrent` at its start had not helped, since a follower is still current then.
  Begun 2 s into an endless failover, it was refused after 4.09 s before, and after 5.07 s now, as is `twinfs mkdir`.
- **Open** for any command that begins early in the failover, which is the script's case. Begun at once, `mv` was refused after 5.2 s and `mkdir` after 5.1 s.
  A new client counts two of its seven seconds as gone (`newServerSet` in `internal/client/metaclient`), since it cannot tell when the fault struck. Changing that was not tried: every command would take 2 s longer to be refused.
  A credential's first `PUT` probably has the same cause.
  Also open for an S3 copy that begins while a follower is still current. A credential's first `PUT` was still refused early too, and has no test.
- **Test:** `TestX4112...` in `test/access` has the upload, and `TestX4221...` the `mv` that begins later. For the early `mv` and that copy, `test/finds/X4221-an-upload-gives-up-on-a-slow-failover.py`.
