# X401: a site that was short of room took the open files of a client that was cut off

- **Found by** a developer, while working on related bugs.
- **Seen:** in the session manager. It came with O9's fix. After 30 s, such a client lost its unsaved uploads and the deleted or replaced files that it had yet to report, which after a failover is all of them. They are promised for ten minutes.
- **Cause:** once a session was no longer awaited, nothing unreported was kept for it.
- **Fix:** whatever existed when it fell silent is kept, with its own files and uploads, until it reports or ends (`sessions/silent.go`). Only what others have made and removed since is freed, and that is what filled the site in O9.
- **Test:** `TestX401AFullSiteKeepsWhatAClientMayHaveHadOpenWhenItWasCutOff`.
- **Cost:** while a mount is dead, deleting older files may not make room for ten minutes, even at a full site. What is kept counts against its owner's allowance for open files.
- **Left:** X402.
