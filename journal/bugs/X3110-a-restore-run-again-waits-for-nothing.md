# X3110. A restore that is run again waits for no copy

- **Found by:** a review of the fixes to confirmations.
- **Showed:** the first run must wait for a copy, and so may end with an unknown outcome. The second counts as safe without it.
- **Cause:** a change vouches for the inodes that it writes, and the second run writes none.
- **Fix:** a restore also vouches for each file that it finds in place, unless that is untouched since the snapshot.
- **Test:** `TestX3110...`.
