# X4892. `twinfs find` took atimes from a mount's cache

- **Found by:** [a second tester](../671-breaking-relays-containers-and-atimes.md), before any release had it.
- **Showed:** with no credential, it listed files as unread that a job was reading in a snapshot. The manual warned of this, but left such a user no safe way to purge.
- **Cause:** nobody is told when a tree is marked, and the mount answered the command from its cache.
- **Fix:** if it tests `atime`, the mount asks the servers. That costs a round trip for each directory.
- **Test:** `TestX4892...`.
