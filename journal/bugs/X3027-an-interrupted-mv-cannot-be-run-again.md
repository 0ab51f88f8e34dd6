# X3027. An interrupted `twinfs mv`, `rm` or `mkdir` of many paths says to run it again, and then does none of the rest

- **Found by:** independent testing of the commands.
- **Class:** other promise.
- **Promise:** they are safe to interrupt and run again.
- **Showed:** each had 100 paths and got SIGINT. It said "interrupted; run the same command again to carry on". The second run left the work unfinished.
- **Cause:** each stops at its first failure, which on the second run is a path that the first has dealt with. The system's `mv`, `rm` and `mkdir` go on.
- **Fix:** they go on past an error that concerns one path, and fail at the end.
- **Test:** `TestX3027...` in `test/posix`.
