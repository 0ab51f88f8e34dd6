# X1260. A killed client's late move of a working directory can break a path that starts with `../..`

- **Found by** [X1141](X1141-dot-dot-from-a-working-directory.md)'s fixer, as what that leaves.
- **Shows:** as X1141, if the path climbs above the parent that the directory leaves, or that parent is sticky and not the mover's. The file's absolute path is unharmed.
- **Cause:** the kernel does not tell a mount of `..`, so any change in the grid may have come by way of the directory.
- **Tried:** having such a move meet every change in the grid. The test then passed. But with a round trip of 40 ms, one loop of moves took the 90th percentile of saves
  in an unrelated tree from 48 to 83 ms, and itself went from 44 to 83 ms a move. By the code, any user whose client withheld its echo could stop all changes in the grid
  for 1 s with each move. That is worse than the bug, so it was dropped.
- **Not tried:** having the mount read each caller's working directory. It could only narrow this, as a path can start at any descriptor, and a mount cannot see every program.
- **Why it is no fault:** the move never returned, so nobody was told that it had or had not been made, and it may take effect at any time after it was called, as on NFS. Here the order is the save, then the move.
  A local disk gives the same state for that order: the file is whole at the path that `../../f` named when it was saved. No answer contradicts that order, and nothing that was confirmed is undone, so no promise is touched.
  The save cannot be told from one by an absolute path, since the kernel resolves `..` by itself. To order every such pair the other way, each move must stop all changes, which is what was tried.
- **Test:** `TestX1260...` in `meta/namespace` pins that order. [The limits](../../docs/limits.md#1-success-means-safe-at-both-sites) tell users.
- **Attacked,** by reasoning: I looked for an answer that shows the move before the save's path is resolved. Once any call on that mount has shown it, `..` leads to the new parent; and a local disk does not resolve a path in one step either. The proof stands.
