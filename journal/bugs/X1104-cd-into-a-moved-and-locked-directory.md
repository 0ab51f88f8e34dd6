# X1104. `cd` into a moved and locked directory, and then `ls`, gave `ESTALE`

- **Found by** a tester of [X1084](X1084-a-moved-directory-was-locked-twice.md)'s fix, which brought it.
- **Cause:** `cd` opens nothing, so it got the second node. An open of `.` was then refused, and has no look-up to repeat.
- **Fix:** a `chdir`'s look-up is given the locked node (`preferLockedNode`).
- **Cost:** that `chdir` gives `ESTALE` if the kernel cannot move the directory just then, as an open does.
- **Left:** [X1108](X1108-a-job-cannot-list-its-moved-directory.md).
- **Test:** `TestX1104...` in `test`.
