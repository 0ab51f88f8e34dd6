# X1101. A directory was locked twice on one mount, after another machine had renamed it three times

- **Found by** a tester of X972's fix.
- **Showed:** on a mount that cannot see its callers, a program keeps a handle after each rename. `flock` of `.` then succeeded through two of them at once.
- **Cause:** each rename gives the directory one more node, and a node knew of only one other.
- **Fix:** all such nodes are one family, of which whichever is open keeps the rest shut (`mount/twonames.go`).
- **Cost:** as for X972, opening `.` through one of the rest gives `ESTALE` meanwhile.
- **Left:** [X1086](X1086-both-nodes-were-open-before-the-lock.md). This rule is not applied to a move between directories, which would bring that cost to every mount.
- **Test:** `TestX1101...` in `test`.
