# Y3. A read of a patched file failed while others saved to it

- **Found by** independent testing of files' contents under stress.
- **Showed:** `EIO`, on a healthy grid, for bytes that nobody was changing.
- **Cause:** the read needed two pages of one generation's layout, and each reply had a newer one.
- **Fix:** a read that has had to start again asks for as much as one reply holds.
- **Test:** `TestY3AReadNeedsNoTwoRepliesOfOneGeneration`.
