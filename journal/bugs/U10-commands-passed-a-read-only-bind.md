# U10. Commands changed files through a read-only bind

- **Found by:** independent testing as a researcher.
- **Showed:** `rm` gave `EROFS`, and `twinfs rm` deleted the file.
- **Cause:** only the options of the whole mount were read.
- **Fix:** a command makes no change by way of a mount or bind that is read-only.
- **Test:** `TestU10...` in `test/posix`.
