# X4022. A deep tree fails a snapshot in an outage

- **Found by:** independent testing of the operator's tools.
- **Promise:** the grid goes on while a site is down, and a snapshot is as safe as a saved file (snapshots.md).
- **Showed:** a project had 2,100 nested directories. With both sites up, `snapshot create` succeeded. With one down it gave "outcome unknown ... the tree is more than 2048 levels deep". The snapshot stays, and files after that tree get no second copy.
- **Cause:** the fix of X3511. `SnapshotFiles` in `internal/meta/namespace/vouched.go` uses `walk`, which stops at `maxWalked`. `mayPass` also takes that error for one that may pass, so the walk is repeated for 45 s.
- **Fix:** the walk keeps a stack of directories by number, and so needs no path and no limit.
- **Test:** `TestX4022...` in `meta/namespace`.
