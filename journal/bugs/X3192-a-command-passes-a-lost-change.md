# X3192. A command changes files below a directory that a loss has closed

- **Found by:** review of the fix of J34.
- **Class:** loss.
- **Showed:** a rename that was written behind was lost, and another program took the one `EIO`. `twinfs rm -r`, through the mount's socket, then deleted a file deep below that directory before it was refused.
- **Cause:** [the check](../350-a-loss-closes-its-directories.md) finds an inode's place from the mount's nodes, and a directory that the kernel has not looked up has none. J4 is about lost locks, which have another check.
- **Fix:** the socket remembers in which directory it found each inode, and checks the whole way. While a user has a closed directory, it refuses a change whose way it does not know, and every restore.
- **Test:** `TestX3192...`.
