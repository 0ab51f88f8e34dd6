# X4481. A mount that was stopped can hold up an upgrade

- **Found by:** `TestX3476...`, once, on two cores that other work kept full.
- **Showed:** every mount had been restarted in an orderly way, yet `finish-upgrade` said for a minute that one client could not be reached.
- **Cause:** there were three ways to leave a session open, and which of them that run took is not known.
  After a second a closing client withdrew the end of its session and hung up, and the primary dropped it for either reason. A session that was still being opened was not ended.
  And a mount's keeper could open a new session just after the last had been ended.
- **Fix:** a primary ends a session even if its client has stopped waiting, which also serves 0.4.0's mounts. A closing client opens no session, waits for one that is being opened, and gives a primary that answers three seconds.
  A mount that cannot reach the primary, or one of 0.4.0 whose request has not left within its second, still leaves its session to expire, as a killed one does.
- **Test:** `TestX4481...` in `metaclient` and `primary`.
