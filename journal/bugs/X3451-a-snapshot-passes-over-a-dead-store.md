# X3451. A snapshot does not wait for the copies that a dead store had

- **Found by:** independent testing of the core.
- **Class:** loss.
- **Promise:** limits.md: a snapshot waits for its project's missing copies, as `fsync` does for a file's.
- **Showed:** one store was lost, and the status counted its file in `single_site_files`. `snapshot create` succeeded at once, on a two-site grid. After the other site's loss the snapshot's file gave `EIO`.
  An `fsync` at the same moment has the copy made, and the file survives.
- **Cause:** `vouchForProject` asks `AnySingleSite`, and `makeSafe` walks repair's queues. Both still count a copy on a store that is down, until `store_gone_after`.
- **Fix:** while a store is down or in doubt, a snapshot also looks through that store's index, and waits for the copies of its files there.
- **Test:** `TestX3451ASnapshotFindsTheFilesOfAStoreThatIsDown`.
- **Cost:** such a snapshot reads the whole index, and copies what its project had on that store.
