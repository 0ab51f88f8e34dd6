# X820: a caller that the mount cannot see can be given a second node for a FIFO (open)

- **Found by** the fixer of [X563](X563-a-second-node-for-an-unseen-caller.md), as what that leaves.
- **Shows:** as X563. The second node has a buffer of its own.
- **Cause:** the kernel opens a FIFO, and connects to a socket, without asking. So the look-up is the only request, and it is just like an overtaken rename's.
- **Why it cannot be fixed:** the usual node lets two such renames both win ([X521](X521-two-renames-both-win.md)), and a second one is this bug.
  `ESTALE` is left. But if the kernel knew the name it takes any error as a reason to ask again within the same try, which the mount cannot tell from an open's second try.
  It would have to refuse both, and so fail the open, or neither.
- **Test:** `TestX820...`, marked as a known bug.
