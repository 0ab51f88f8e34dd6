# X4203. A project is briefly shown over its quota

- **Found by:** the check of the promises after the last fix, once in 103 looks at usage in that run.
- **Showed:** `twinfs quota` gave 1,537,074 bytes for a project with a limit of 1,500,000, while several mounts saved and deleted files in it. The saves just after were refused, and 4 s later it was within the limit.
- **Cause:** a deleted file stops counting, and counts again once a session has reported it open for a second (`sessions/reclaim.go`). A save in between takes its room. The test forces that order; the audit's own run was not traced.
- **Open.** An open leaves no trace at the primary until its client's next report, so a removal cannot know. Counting the file until every client has reported would end the promise that deleting makes room at once.
  Counting it only if it was last reported open would break that for files that were just closed, and still miss those just opened.
- **Test:** `TestX4203AFileThatIsRemovedWhileOpenLeavesNoRoomToPassAQuota`.
