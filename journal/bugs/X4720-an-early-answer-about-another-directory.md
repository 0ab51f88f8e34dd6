# X4720. A name was answered for from another directory

- **Found by** reading, and then eight threads on a real mount. It was never released.
- **Showed:** among other renames, `renameat2("data/x", "data/old/data/x", RENAME_NOREPLACE)` gave `EEXIST` for a free name. `mv` makes that call.
- **Cause:** a walk knows a path's last directory only by its name. A third directory of that name took the first one's place, and kept its early answer.
- **Fix:** passing any directory with such a name voids the early answers.
- **Cost:** such a rename looks its names up under the kernel's locks.
- **Test:** `TestX4720AnEarlyAnswerIsOnlyForItsOwnDirectory`.
