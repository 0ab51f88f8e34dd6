# X3850. A close gives up on a site that is rebooting

- **Found by:** independent testing of the core.
- **Class:** other promise. The job's unsaved bytes are dropped, though an error is given.
- **Promise:** promises.md: a save that changes part of a file waits "for the copy to come back"; repair.md gives that ten minutes.
- **Showed:** a job's file was begun in an outage. The other site returned, and the first was then down for 70 s, before the file had crossed.
  The `close` gave `EIO` after 42 s. With the site back after 15 s, it succeeds.
- **Cause:** what is left of X3452. `clusterState.awaitsSource`, in `internal/meta/repair/expedite.go`, expects a store back only if its site is in sync.
  So `stall.hopeless` gives up after 5 s, and the client after eight rounds. Saves in the background wait during a catch-up, so a job can have written much by then.
- **Tried, and undone:** waiting for any store that has not been given up, at either site (9092b203). Six such closes then outlasted 110 s. But `touch`, and a `close` with nothing written, waited as long, where they had failed in 11 s.
  And in `holder-dies-in-catch-up`, on seed 179951589318615 at 85bc3723, a site saved nothing for a minute. The next attempt should wait only where the client has bytes to lose.
- **Open.**
- **Test:** `TestX3850...` in `meta/repair`.
