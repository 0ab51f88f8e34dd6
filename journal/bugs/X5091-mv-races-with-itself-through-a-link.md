# X5091. mv raced with itself when its destination was reached by a link

- **Found by** reading [741](../741-walks-and-many-paths.md)'s changes. It was never released.
- **Showed:** `twinfs mv /into/d/x /a/d /link`, where `/link` leads to `/into`, failed with "directory not empty" in 5 of 6 tries. Nothing was lost.
- **Cause:** which sources lie inside the destination was told from the text of its path.
- **Fix:** the text is cleaned, and with a link or `..` on the way to the destination the sources go in turn.
- **Cost:** one look-up, and 0.4.0's pace for such a destination.
- **Test:** `manypaths.txtar`.
