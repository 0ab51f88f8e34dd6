# X3002. A growing log takes the ballast, and saves go single-site

- **Found by** independent testing of the core, on real file systems that fill.
- **Class:** loss.
- **Promise:** no full disk lowers the promise of two sites; saves then give `ENOSPC` while reading and deleting work.
- **Showed:** another program filled the disks of both of Southmere's metadata servers, and went on trying to write, as a log's writer does. Both servers stepped aside, and the grid went single-site. A save succeeded, and was lost with Northgate. Southmere could not read older files either.
  With all four disks so filled, deleting gave `EROFS`, and after a restart nothing could be read. If the program stops at its first error, the promises hold.
- **Cause:** `dropBallast` (`base/diskhealth/space.go`) gives the reserve back to the file system, where whatever filled the disk takes it. The database's next write fails, and the server cannot open it again, since Pebble must write a manifest. To the primary that site is then down.
- **Fix:** the ballast shrinks only by what a write of the server's lacks, and takes back what a removal frees. If a site is out all the same, and says that its disks are full, saves get `ENOSPC` until an operator orders `mode single-site`. See [385](../385-full-disks.md).
- **Test:** `TestX3002...`, in `base/diskhealth` and `test`.
- **Cost:** a site that returns from an outage with full disks stops the saves that were going on without it.
