# X3077. A discard of versions destroys a deleted file

- **Found by:** independent testing of restores, against 0.3.0.
- **Class:** loss.
- **Promise:** a trash keeps whatever loses its last name for the keeping time.
- **Showed:** `rm results; mkdir results; twinfs versions discard .` destroyed the file, and printed "any deleted files stay until `twinfs trash empty`". 0.3.0 keeps it.
- **Cause:** since d8bde83a, `discarding.below` takes any deleted file for a replaced one if its name is present now.
- **Fix:** only a file that another replaced in one step is discarded.
- **Test:** `TestX3077...` and `TestB1...`.
