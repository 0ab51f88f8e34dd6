# X3740. An outage used up the wait for a new mode

- **Found by:** the search for X3741's cause, for which we first took it.
- **Showed:** another machine changed the mode of a file that was being written here. If the file's save then waited for stores, a look-up gave `EIO` after 10 s.
- **Cause:** [X2120](X2120-the-kernel-judged-by-an-old-owner.md)'s limit is for a kernel that ignores replies. It also counted the time for which the child's stat waited for the grid.
- **Fix:** `awaitRights` waits until the mount has answered the child, and counts at most a second for each try.
- **Test:** `TestX3740...` in `test/posix`.
