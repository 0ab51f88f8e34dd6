# U3. Commands missed the mount's unsaved writes

- **Found by:** independent testing as a researcher.
- **Showed:** `twinfs cp` and `sum` gave older bytes than `cat` had just read.
- **Cause:** the socket served only what was saved.
- **Fix:** it shows unsaved sizes and times, and reads such a file as `cat` would. The totals that `du` gives for a project are still those of its quota.
- **Test:** `TestU3...` in `test/posix`.
- **Cost:** the read of such a file fails if it is rewritten meanwhile (X3531).
