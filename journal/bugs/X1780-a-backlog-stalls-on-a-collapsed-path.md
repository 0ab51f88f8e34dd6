# X1780. A backlog stalls on a collapsed path

- **Found by** the set-up of `TestX162AHolderOnACollapsedPath...`, on a machine at a load of 400. A `symlink` behind 96 KiB of answered changes, on a path of 80 kbit/s, waited ten minutes and gave `EROFS`. The servers logged no failover.
- **Showed.** With no fault that backlog drains in 10 s. If the primary is paused for 2, 3 or 5 s meanwhile, it had not drained after 50 s, and did so at once when the path was mended. All the answered changes were there then.
- **Cause.** Not found. A guess: once the client has given its stream up, each new one queues its signs of life behind the changes that it sends again, and is given up in turn. Release 0.2.0 was not tried.
- **Not known:** whether the answered changes survive if the path stays that slow for the whole ten minutes.
- **Open.** That set-up now mends the path if its calls wait, so only the test below shows this.
- **Test:** `TestX1780...` in `test`.
