# W13. In Go, a path that ended in a slash could name a file

- **Found by** independent testing of the Go package.
- **Showed.** `Rename(x, "name/")` replaced the file `name`, and `Remove("name/")` deleted it.
- **Cause.** `entry` dropped the slash.
- **Fix.** Every rename, removal and creation heeds it, with the errors that Linux gives.
- **Test.** `TestW13...` in `client`.
- **Cost.** None.
