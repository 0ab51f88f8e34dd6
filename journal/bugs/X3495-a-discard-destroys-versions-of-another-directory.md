# X3495. A discard destroys versions of another directory

- **Found by:** independent testing of earlier versions.
- **Class:** loss.
- **Promise:** versions.md: a discard frees "your versions of the names there".
- **Showed:** a file with two earlier versions was moved into `scratch` and back. `versions discard scratch` destroyed both, though neither was ever of a name there. A hard link that was made there and removed does the same.
- **Cause:** `discarding.below` in `client/discard.go` bounds a moved file's discard by when it left, but not by when it came.
- **Fix:** only versions that ended while the file had a name there are discarded. The oldest must go first, so if older ones are from elsewhere the command spares them all, and says so.
- **Test:** `TestX3495...`.
