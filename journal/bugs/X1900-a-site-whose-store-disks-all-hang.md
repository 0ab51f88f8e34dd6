# X1900: saves failed while the disks of all a site's stores hung

- **Found by** a developer ([164](../164-lost-paths-and-room.md)).
- **Showed:** `EIO` after 71 s, until an operator stepped in.
- **Cause:** a store that said that its disk hung counted as alive, lest a slow disk cost a site ([X61](X61-site-with-no-stores.md)).
- **Fix:** a slow disk finishes a probe now and then, and its store then reports no fault. One that has finished none for 40 s counts as dead, so the site is dropped.
- **Tests:** the fault `site-store-disks-hang`, `TestX61OnlyDeadStoresMakeASiteStoreless` and `TestX1900...`.
- **Cost:** if every disk at a site takes over 40 s for one small write, saves become single-site, and are marked so.
