# B2. A project stayed full after `versions discard`

- **Found by:** independent testing of the commands' reports.
- **Showed:** the versions of a file that had been moved away stayed charged to it.
- **Cause:** the walk read only present names.
- **Fix:** it reads former names too, and discards the versions that ended under each.
- **Test:** `TestB2...` and `TestB1...`.
