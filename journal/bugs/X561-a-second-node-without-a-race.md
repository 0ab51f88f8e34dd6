# X561: one mount gave a file a second node, with no race

- **Found by** a tester of [X521](X521-two-renames-both-win.md)'s fix, which caused it.
- **Showed:** a program looked at a directory, another renamed it, and the first renamed it again. Then `flock DIR` had two holders on one mount. Where the mount cannot trace
  its callers an `open` of the new name, or of a hard link, was enough, and mappings and FIFOs were no longer shared either.
- **Cause:** any two look-ups in a row were taken for a rename's, however far apart.
- **Fix:** they are not if this mount has taken a name from the first directory since, if the caller's paths end in other names, or if the file still has its first name.
- **Test:** `TestX561ALookUpAfterAnothersRenameGivesTheSameNode`.
- **Cost:** one more look-up, if a file with several names changes between look-ups of two of them.
- **See also:** [X563](X563-a-second-node-for-an-unseen-caller.md).
