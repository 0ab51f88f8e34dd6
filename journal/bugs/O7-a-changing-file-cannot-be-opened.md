# O7: a fragmented file could not be opened while others kept saving to it

- **Found by** the review of 0f0cbb5.
- **Showed:** `EIO` from the Go client at a centre, with every server idle.
- **Cause:** its layout took several replies of one generation.
- **Fix:** as [F16](F16-busy-layouts.md). [X147](X147-layout-of-several-replies.md) is what is left.
- **Test:** `TestO7AFileThatKeepsChangingCanBeOpened`.
- **Cost:** as F16.
