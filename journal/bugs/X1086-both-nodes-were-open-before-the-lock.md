# X1086. A moved directory can be locked twice if it was opened twice first (open)

- **Found by** [X1084](X1084-a-moved-directory-was-locked-twice.md)'s fixer, as what that leaves.
- **Shows:** as X1084, if both nodes are open before either is locked, or if the lock's owner is outside the mount's process namespace.
- **Cause:** the kernel tells the mount of no lock on a directory.
- **Left to try:** treating any open as a lock. Then listing a moved directory that another program merely has open could give `ESTALE`.
- **Test:** `TestX1086...` in `test`, marked as a known bug.
