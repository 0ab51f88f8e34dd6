# X980. A directory could not be listed by name while its other node was open

- **Found by** a tester of [X972](X972-two-locks-on-one-directory.md)'s fix, which caused it.
- **Showed:** `ESTALE`, for unseen callers, for as long as one program had its working directory open.
- **Cause:** the name was given to the open node only the first time.
- **Fix:** it is at each refusal.
- **Cost:** none.
- **Test:** `TestX980...` in `test`.
