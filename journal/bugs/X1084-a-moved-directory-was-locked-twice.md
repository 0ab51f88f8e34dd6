# X1084. A directory was locked twice on one mount, after another machine had moved it

- **Found by** a tester of the clients.
- **Showed:** `flock run/job ...`, a move of that or a directory above it on another mount, and then `flock -n done/job true` succeeded.
- **Cause:** a moved directory gets a second node, and the kernel keeps the locks of directories itself, for each node.
- **Fix:** while one node is open and `/proc/locks` has a lock on that inode, an open of another starts again and finds the first (`mount/dirlocks.go`).
- **Cost:** that open gives `ESTALE` if it is of `.` ([X1108](X1108-a-job-cannot-list-its-moved-directory.md)), or if the kernel cannot move the directory just then, as during a rename between directories on that mount.
- **Left:** [X1086](X1086-both-nodes-were-open-before-the-lock.md).
- **Test:** `TestX1084...` in `test`.
