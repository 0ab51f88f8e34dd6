# X144. A copy that hung kept a close waiting for a week

- **Found by** a tester of the first fixes.
- **Showed:** By reading P5: the primary said each minute that the copy went on, whether it did or not.
- **Cause:** Stores reported nothing until a whole order was done.
- **Fix:** Heartbeats carry the bytes fetched, and the primary tells the caller only after a minute in which some were. The ten minutes thus run from the last progress.
- **Test:** `TestX144ACallerIsNotKeptWaitingForACopyThatHangs`, in virtual time.
- **Cost:** A new field. A copy to a store of release 0.1.0 shows no progress, so it has ten minutes, as it had. Any file's copying counts as progress, since a copy may wait behind others.
