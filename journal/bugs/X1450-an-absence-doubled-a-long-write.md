# X1450. A site's short absence doubled the room that a long write took

- **Found by** a tester of [X1323](X1323-unsaved-uploads-were-not-repaired.md)'s fix, which brought it. It broke PR12. Nothing confirmed was lost.
- **Showed:** after a cut of 10 s, 400 MiB that were not yet saved took 790 at the site that had stayed. The job then got `ENOSPC`.
- **Cause:** the client made at once the second copy that a single-site save would need, though the other site was back before the save.
- **Fix:** in the background, a copy at a site that has left counts, as a saved file's does. A save that is made in the absence still makes its own.
- **Cost:** none beyond what it was before X1323.
- **Test:** `TestX1450...` in `storeclient`.
