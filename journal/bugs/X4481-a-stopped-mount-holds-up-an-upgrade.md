# X4481. A mount that was stopped can hold up an upgrade

- **Found by:** `TestX3476...`, once, on two cores that other work kept full.
- **Showed:** every mount had been restarted in an orderly way, yet `finish-upgrade` said for a minute that one client could not be reached.
- **Cause:** not confirmed. A client that closes gives its session one second to end, and then leaves it to expire. One restart in that run took 1.1 s, and the others 0.3.
  A session that is still being opened is not ended either.
- **Open.** Nothing is lost: the session ends in ten minutes, and `--force` does not wait.
- **Test:** none of its own.
