# X3110. A restore that is run again waits for no copy

- **Found by:** a review of the fixes to confirmations.
- **Showed:** the first run must wait for a copy, and so may end with an unknown outcome. The second counts as safe without it.
- **Cause:** a change vouches for the inodes that it writes, and the second run writes none.
- **Fix:** open. Vouch for files that are found in place too. In an outage that would copy the whole tree.
- **Test:** `TestX3110ARestoreThatIsRunAgainWaitsForWhatTheFirstLeftShort`, which is expected to fail.
