# X3155. A directory shut out its own owner's restore

- **Found by:** a review of the tests that 86e458b0 changed.
- **Showed:** after `chmod 644 d`, its owner could restore neither the directory nor any file in it.
- **Cause:** the old mode would have let others in, so none of it came back.
- **Fix:** the owner's own bits come back even then, and so do the files. The rest of the mode stays, and the restore names the directory: see A3.
- **Test:** `TestX3155...`.
