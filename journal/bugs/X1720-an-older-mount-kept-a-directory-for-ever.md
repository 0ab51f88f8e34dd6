# X1720. A mount of 0.2.0 could keep a directory for ever

- **Found** by reading [144](../144-the-waiter-pays.md) against 0.2.0's client. Not seen on a grid.
- **Cause:** that client forgets a hold whose `EndHold` failed, and answers no recall of it. A recall now lasts while its holder renews its cache lease, which any busy mount does. Others would get `EBUSY` until an eviction.
  Its deferred creations were also unmarked, so a change of accounts, which no longer waits for them, could refuse them.
- **Fix:** a client of protocol 5 is given no hold and no delegation.
- **Cost:** until it is upgraded, such a mount commits each creation by itself, and writes nothing behind.
- **Test:** `TestX1720...` in `internal/meta/namespace`.
