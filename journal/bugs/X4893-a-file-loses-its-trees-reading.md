# X4893. A file lost its tree's reading

- **Found by:** [a second tester](../671-breaking-relays-containers-and-atimes.md), before any release had it.
- **Showed:** a file that had been read in an immutable tree looked unread once it was linked elsewhere, or restored from the trash to another directory. A snapshot's restore by a copy dropped all of a file's reads.
- **Cause:** only a rename took the mark along, and a restore gave just the `atime` that was set.
- **Fix:** a file takes the mark whenever it loses or gains a name, and a restored one takes the old one's last reading.
- **Test:** `TestX4893...`.
