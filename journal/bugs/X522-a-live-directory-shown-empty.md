# X522: a mount showed a live directory as empty, with no fault

- **Found by** a tester of the clients.
- **Showed:** after `rm -r` and a restore from the trash, a mount on which the directory was in use listed nothing in it, and `rsync --delete` emptied a backup. So did one that renamed over a directory as another moved it away.
- **Cause:** after a removal the kernel marks the node that it had found as dead, and never asks about its entries again. The mount went on giving that node for the directory.
- **Fix:** such a directory gets a new node at its next look-up. And the change now depends on the name's still being that directory's, or else starts again (`mount/deaddirs.go`).
- **Tests:** `TestX522...`.
- **Cost:** a rename over a directory is not written behind.
- **See also:** [X527](X527-a-directory-in-use-shown-empty.md).
