# J34: another program took the one EIO of a lost rename

- **Found by:** independent testing of write-behind.
- **Showed:** a `mkdir` elsewhere got the `EIO`, and the job's `O_TRUNC` then emptied its old results.
- **Cause:** a loss was kept by user, and the first refusal cleared it.
- **Fix:** [a loss closes its directories](../350-a-loss-closes-its-directories.md) until it is reported there.
- **Test:** `TestJ34...`
- **Cost:** after a loss, its user must run `sync DIR` before changing anything below `DIR` on that mount.
