# KL39. Servers that restarted with their clocks ahead emptied the trash

- **Found by:** a review of the documented limits.
- **Showed:** a file was gone from a trash of seven days within 15 s. Locked snapshots expired too.
- **Cause:** a new steady clock begins at the time of day.
- **Fix:** [the time between two steady clocks does not count](../336-time-that-was-not-seen-to-pass.md).
- **Test:** `TestKL39...`, in `meta`, `namespace` and `ages`.
- **Cost:** things are kept longer by the time that the whole grid was down.
