# X2080. A deleted copy came back with its folder

- **Showed:** once, in `TestPowerLossAtAnyMomentKeepsEveryPromise`: after a power cut, the disk had one file more than its index. The grid would have met that file as an orphan, and deleted it again.
- **Cause,** found by reading, since the run could not be repeated: two deletions emptied one folder. The first synced the folder and removed it. The second found no folder to sync, and took that for success.
- **Fix:** it then syncs the folder above.
- **Test:** `TestX2080...` in `store/disk`, which gives the same symptom without the fix.
