# W14. `File.Sync` on a snapshot's file gave `ErrUnknownOutcome`

- **Found by** independent testing of the Go package.
- **Showed.** It said that the file could not be shown to be safe.
- **Cause.** To vouch for a file, a client sends an empty save, which a snapshot refuses.
- **Fix.** A snapshot's file needs no vouching.
- **Test.** `TestW14...` in `client`.
- **Cost.** None.
