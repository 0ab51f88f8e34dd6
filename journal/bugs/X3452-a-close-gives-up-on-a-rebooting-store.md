# X3452. In an outage, a close gives up on a store that is rebooting

- **Found by:** independent testing of the core.
- **Class:** other promise.
- **Promise:** promises.md: such a save waits "for the copy to come back"; repair.md gives that ten minutes.
- **Showed:** a job's file was begun before a site died, and the one store that had its start was then stopped for a minute. The `close` gave `EIO` after 42 s, and dropped all that was written in the outage.
  With the store back after 20 s, it succeeds. In a run of ten long-open files across a site's death and a store's, eight closes failed so.
- **Cause:** `stall.hopeless` gives up after 5 s when no copy can be read, and the client asks eight times. A save in the background starts no copy, so every running job's file rests on one store until its close.
- **Fix:** a save waits for up to ten minutes while a part that it needs is only on stores that are down, and have not been given up.
- **Test:** `TestX3452ASaveWaitsForTheStoreThatHasItsFilesStart`.
- **Cost:** if the store never returns, the `EIO` comes that much later.
