# X4250. Reads that are tried again keep a narrow path full

- **Found by:** the whole-grid simulation, on X4111's seed with only that bug's fix.
- **Showed:** a centre's reads of two small files took 130 and 73 s, on a path of 2 Mbit/s. They ended when the faults did.
- **Cause:** the centre had asked for about 50 files, or 2.5 MB, on a path that nothing paces. A store's answers lay behind others, so it was given up, and each read asked again at once.
  The new answers lay behind the abandoned ones, and so on. X3303 was the same mistake in uploads.
- **Fix:** a store that has been given up for its silence is pinged before it is asked for contents.
- **Cost:** one round trip, for a read that begins before such a store has answered again.
- **Test:** `TestX4250ABlobIsNotAskedForAgainInSilence`.
