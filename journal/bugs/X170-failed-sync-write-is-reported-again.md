# X170: a failed `O_SYNC` write was reported again to a later program

- **Found by** the audit.
- **Showed:** in the audit's load, a good `fsync` gave `EIO` long after another program's `O_SYNC` write to that file had failed, and said so.
- **Cause:** it came with F2's fix: only an `fsync` marked a loss as heard. In Linux such a write is one.
- **Fix:** a failed `O_SYNC` write marks it too. Descriptors that were open at the time still hear of it.
- **Test:** `TestX170...` in `test/posix`.
- **Cost:** none.
