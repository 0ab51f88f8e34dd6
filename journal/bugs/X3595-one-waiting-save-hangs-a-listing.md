# X3595. One save that waits for a store hangs its directory's listing

- **Found by:** independent testing of the core's fixes.
- **Class:** hang.
- **Promise:** reads go on, or give `EIO` after 30 s. repair.md has only the save wait.
- **Showed:** a site and one store were down, and a job closed a file whose start was on that store. `ls -l` of its directory then hung on that mount for the ten minutes of the `close`. Another mount listed it at once.
  A mere `touch` of such a file waits too, though it has no bytes to lose.
- **Cause:** by reading, `Engine.Stat` waits for a save under way, which the fix of X3452 has made long.
- **Fix:** open. Answer a `stat` from what the mount knows, while the save waits for a copy.
- **Test:** `test/finds/X3595-one-waiting-save-hangs-a-listing.py`.
