# X4300. A rollback vouches for no file that kept a name

- **Found by:** independent testing of [X4210](X4210-a-repeated-rollback-vouches-for-nothing.md)'s fix.
- **Promise:** a restore waits for the missing copies of the files that it puts back (limits.md).
- **Showed:** two files were made in an outage. An editor renamed one and wrote a new one, and the other lost one of its two names. During the catch-up a rollback said `move back` and `undelete`, and exited 0 at once.
  After the loss of the site that had them, both gave `EIO`. If they had lost their last names, it waited, and they survived.
- **Cause:** those steps are a rename and a link, which vouch for nothing ([331](../331-one-gate-for-confirmations.md)). `plan.note` in `internal/client/history/plan.go` confirms only what has come out of the trash.
- **Fix:** a rollback confirms each file whose name of the time has been lost since, whichever run gave it back. That left out [X4312](X4312-a-rollback-vouches-for-no-moved-directory.md).
- **Test:** `TestX4300...` in `client/history`.
