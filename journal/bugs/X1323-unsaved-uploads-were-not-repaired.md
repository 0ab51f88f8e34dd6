# X1323. The unsaved parts of a long write were never repaired

- **Found by** a tester of the core. It broke PR12 and PR36. No confirmed data was lost.
- **Showed:** 1,100 MiB were written and not yet saved while one site was away. It returned, the status was healthy, and 40 s later the other site was stopped. The `close` gave `EIO`.
  So too after one store had got a new disk.
- **Cause:** no file has such an upload, so repair does not see it. The client moved it only off stores that were leaving ([X1121](X1121-remove-under-a-long-write.md)), and left the rest to the save.
- **Fix:** the client also makes the copies that a save would need now, and asks each store every 10 s whether it still has its copy.
- **Cost:** one small request for each such copy every 10 s. A returning site gets its copies at once, and not at the save (see also [X1450](X1450-an-absence-doubled-a-long-write.md)).
  Those share the link with repair: beside 400 MiB unsaved, on 40 Mbit/s, a single-site file of 30 MiB was at both sites after 60 s, and not 8.
- **Limit:** the status counts files, and so does not show an upload that is still being copied. If its only site goes in that time, the save fails, and says so.
- **Tests:** `TestX1323...` in `files`.
