# T3. `twinfs mv` of a link onto its target destroyed the file

- **Found by** the review of 0f0cbb5.
- **Showed:** only a link to itself was left. A move between two names of one file did nothing, and succeeded.
- **Cause:** `mv` renamed with no check.
- **Fix:** it refuses both, before it moves anything. As in GNU mv, the check and the rename are two steps.
- **Test:** `TestT3MovingALinkOntoItsTargetKeepsTheContents`.
- **Cost:** up to three more look-ups for each source.
