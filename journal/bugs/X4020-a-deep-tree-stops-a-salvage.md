# X4020. A deep tree stops a salvage

- **Found by:** independent testing of the operator's tools.
- **Promise:** `salvage` recovers what a promotion gave up (recovery.md).
- **Showed:** one file had been saved at the bottom of an older tree of 2,500 levels. Every salvage stopped there with "trying to send message larger than max", and recovered no file with a later number, whoever owned it. No option passes over a file.
- **Cause:** the fix of X3870. `addDirs` in `internal/admin/salvage/compare.go` puts the whole path of each directory above a file in one message, which grows with the square of the depth and passes 16 MiB. With names of 255 bytes, 370 levels are enough.
- **Fix:** only the first directory in a message has a path. Each of the others is the parent of the one before.
- **Test:** `TestX4020...`.
