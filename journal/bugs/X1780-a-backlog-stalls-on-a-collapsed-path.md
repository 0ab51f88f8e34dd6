# X1780. A backlog stalls on a collapsed path

- **Found by** the set-up of `TestX162AHolderOnACollapsedPath...`, on a machine at a load of 400. A `symlink` behind 96 KiB of answered changes, on a path of 80 kbit/s, waited ten minutes and gave `EROFS`. The servers logged no failover.
- **Showed.** With no fault that backlog drains in 10 s. If the primary is paused for 2, 3 or 5 s meanwhile, it had not drained after 50 s, and did so at once when the path was mended. All the answered changes were there then.
- **Cause.** After a failover the client sends its unanswered changes again in batches of up to 128 KiB, where they had first gone one by one. This batch takes 10 s to arrive, and the client's pings are behind it.
  The primary had no whole request to answer, and so said nothing. After 5 s of silence the client gives a connection up, and begins the same batch on the next.
- **Fix.** A primary that is receiving a long batch tells its sender that it lives, as the bytes come. Smaller batches would not have done: one save of 64 KiB takes 6.5 s on that path.
- **Test:** `TestX1780...` in `test`.
