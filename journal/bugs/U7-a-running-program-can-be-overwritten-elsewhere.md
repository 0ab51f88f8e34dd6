# U7: `cp` overwrites a program that runs on another machine

- **Found by:** independent testing of a researcher's work.
- **Showed:** the job died of `SIGBUS`.
- **Cause:** by reading, only the local kernel counts who runs a file.
- **Fix:** none yet.
- **Test:** its script in `test/finds`.
