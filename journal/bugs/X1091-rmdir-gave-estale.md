# X1091. `rmdir` gave `ESTALE` when several mounts made and removed one directory

- **Found by** a tester of the clients.
- **Showed:** in a tenth of the calls with three mounts, and no fault.
- **Cause:** [X527](X527-a-directory-in-use-shown-empty.md)'s fix starts the call again if the directory has changed, and the kernel does that only once.
- **Fix:** if the directory that the kernel found has been removed, nothing needs protecting, and the mount repeats the change itself with no condition.
- **Cost:** none.
- **Left:** [X1092](X1092-rmdir-can-lose-to-two-moves.md).
- **Test:** `TestX1091...` in `test`.
