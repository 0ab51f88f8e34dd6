# U7: `cp` overwrites a program that runs on another machine

- **Found by:** independent testing of a researcher's work.
- **Showed:** the job died of `SIGBUS`.
- **Cause:** by reading, only the local kernel counts who runs a file.
- **Fix:** open. A lock at each `exec` cured only the plain case. See [376](../376-four-attempts-at-what-fuse-withholds.md).
- **Test:** its script in `test/finds`.
