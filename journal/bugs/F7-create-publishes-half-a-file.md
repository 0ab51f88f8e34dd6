# F7. The Go client's Create published half a file over the old one

- **Found by** the review of 0f0cbb5.
- **Showed:** After 32,768 writes that did not adjoin, the old contents were gone, though the context was then cancelled.
- **Cause:** A full dirty set was saved unasked, in a private vnode too.
- **Fix:** `files/scatter.go`. A replacement gathers up to 4 million edits, and at its save joins the closest with zeros until one save holds them. A private handle that changes an existing file in place gets `EFBIG` from the write, and can go on after `Sync`.
- **Test:** `TestF7AFileThatIsGivenUpKeepsItsOldContents`, `TestF7AScatteredReplacementIsSavedWhole`, `TestF7APrivateHandleSavesNothingOverOldBytesUnasked`.
- **Cost:** Those two refusals: in place as above, and a replacement that would need over 4 GiB of zeros. The old contents stay in both.
- **Left:** a handle that made the file without `O_TRUNC`, which X143 fixes.
