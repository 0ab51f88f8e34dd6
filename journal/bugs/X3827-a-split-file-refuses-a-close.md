# X3827. A close is refused because another has split the file

- **Found by:** a review of the journal, in [X146](X146-one-large-scattered-save.md).
- **Shows:** a private handle took 30,000 scattered writes, another client split the file into 1.5 million extents, and `Close` gave `EFBIG`.
- **Cause:** the save is one change, and would rewrite more pages than a record holds.
- **Open.** No fix was tried. The handle cannot know beforehand, so it would take a save that spans records, or a bound of 3,000 writes on every handle.
- **Test:** `TestX3827...` in `client/files`, marked.
