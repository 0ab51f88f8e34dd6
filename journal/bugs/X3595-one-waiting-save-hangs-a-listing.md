# X3595. One save that waits for a store hangs its directory's listing

- **Found by:** independent testing of the core's fixes.
- **Class:** hang.
- **Promise:** reads go on, or give `EIO` after 30 s. repair.md has only the save wait.
- **Showed:** a site and one store were down, and a job closed a file whose start was on that store. `ls -l` of its directory then hung on that mount for the ten minutes of the `close`. Another mount listed it at once.
  A mere `touch` of such a file waits too, though it has no bytes to lose.
- **Cause:** by reading, `Engine.Stat` waits for a save under way, which the fix of X3452 has made long.
- **Fix:** if the primary has had the save for 10 s, and a store is down at a site in sync, a `stat` answers from what the mount knows, as after a failed attempt. A `touch` still waits, since its `close` vouches for the file.
- **Test:** `TestX3595AStatDoesNotWaitWithASaveForAStore`.
- **Cost:** the save may then give the file another time than that `stat` showed.
