# Q28. Before `finish-upgrade`, old voters' disks undid a confirmed change

- **Found by:** independent testing of recovery.
- **Showed:** the grid became two-site by itself, and an old name was read unflagged.
- **Cause:** no keepers were named while a store of protocol 5 might be about.
- **Fix:** protocol 5 is no longer spoken, so the keepers are always named.
- **Test:** none of its own. The stories in `testing/sim/keepers_test.go` cover the keepers.
