# X621: `ftruncate` succeeded at a cut-off site, and did nothing

- **Found by** a tester of X551's fix.
- **Showed:** a program that the mount cannot see had a write refused, and then truncated the file to the size that it knew. That returned 0, though the other site had added to the file.
- **Cause:** a suspected truncation succeeds if the file has that size, and a stale server's word was taken for it.
- **Fix:** it fails as any change does there, and also if the descriptor is flagged.
- **Test:** `TestX621...`.
- **Cost:** such a truncation gives `EIO` once through a descriptor that has ever been flagged.
