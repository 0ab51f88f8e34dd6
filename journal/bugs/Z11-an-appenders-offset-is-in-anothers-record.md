# Z11: after an append, the offset points into another's record

- **Found by:** independent testing of the documented limits.
- **Showed:** the offset was 11, and the record ended at 18.
- **Cause:** by reading, the kernel sets the offset from its own old size, and the mount puts the bytes at the true end.
- **Fix:** open. Having the write tried again lost lines. See [376](../376-four-attempts-at-what-fuse-withholds.md).
- **Test:** its script in `test/finds`.
