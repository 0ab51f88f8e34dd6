# X3703. `twinfs sync` skips a file that a mapping has changed

- **Found by:** a review of U3's fix.
- **Showed:** on a mount's path, `sync` succeeded and left the old copy of a file that a running program had stored to.
- **Cause:** commands were shown the times of unsaved writes, but not of unsaved stores.
- **Fix:** the mount has the kernel write such a file's pages back, and shows commands the present time while any await a save.
- **Test:** `TestX3703...`
