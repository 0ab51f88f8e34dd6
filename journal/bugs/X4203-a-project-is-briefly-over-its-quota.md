# X4203. A project is briefly shown over its quota

- **Found by:** the check of the promises after the last fix, once in 103 looks at usage in that run.
- **Showed:** `twinfs quota` gave 1,537,074 bytes for a project with a limit of 1,500,000, while several mounts saved and deleted files in it. The saves just after were refused, and 4 s later it was within the limit.
- **Cause:** not established. A deleted file stops counting, and counts again once a session reports that it is open (`sessions/reclaim.go`). A save in between would explain it.
- **Open.** It was not reproduced, and has no test.
