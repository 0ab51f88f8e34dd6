# X4891. Cached files looked unread after the upgrade

- **Found by:** [a second tester](../671-breaking-relays-containers-and-atimes.md), before any release had it.
- **Showed:** after `finish-upgrade`, a mount went on showing 0.4.0's `atime` for each file that it had cached. `find -atime` no longer refused to run, and listed them all. A purge would have deleted the files that were most in use.
- **Cause:** one key says when reads began to be noted, and writing it recalls nothing.
- **Fix:** each server tells its clients that time, and they apply it to attributes with an earlier `ctime`. Emptying the cache instead would have raced with a follower that lags.
- **Test:** `TestX4891...`.
