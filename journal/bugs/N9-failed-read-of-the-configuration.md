# N9: one failed read of `cluster.toml` hides a replacement

- **Found by** the review of 0f0cbb5.
- **Showed:** a process went on trusting a replaced node until it was restarted.
- **Cause:** the file was noted as seen before it had been read.
- **Fix:** a file that could not be read is tried again at the next look.
- **Test:** `TestN9AReplacementIsLearnedThoughTheFirstReadFailed`.
- **Cost:** none.
