# X820: a caller that the mount cannot see can be given a second node for a FIFO (open)

- **Found by** the fixer of [X563](X563-a-second-node-for-an-unseen-caller.md), as what that leaves.
- **Shows:** as X563. The second node has a buffer of its own.
- **Cause:** the kernel opens a FIFO, and connects to a socket, without asking. So the look-up is the only request, and it is just like an overtaken rename's.
- **Why it is open:** the usual node lets two such renames both win ([X521](X521-two-renames-both-win.md)), and a second one is this bug.
  `ESTALE` is left. But if the kernel knew the name it takes any error as a reason to ask again within the same try, which the mount cannot tell from an open's second try.
  It would have to refuse both, and so fail the open, or neither.
- **Tried,** each on a mount in a process namespace of its own, with the target's name known to the kernel and not. The renames were overtaken by delaying that look-up.

  | the look-up gets | opens | overtaken renames |
  |---|---|---|
  | `ESTALE`, once | right | both won 20 of 20, if the kernel knew the name |
  | `ESTALE`, twice | fail with it, unless the kernel knew the name | right |
  | a symbolic link, which a rename does not follow, and whose reading gets `ESTALE` | right, but `ELOOP` with `O_NOFOLLOW` | right |
  | the usual node, if a `NOTIFY_INVAL_ENTRY` since the first look-up has shown the directory to be unlocked | right after a pause; a program that polls both names had a second node in 10 and 22 of 100 races, against 48 and 56 | right |

  The last only narrows the race. Its message also waits in the kernel for a lock whose holder waits for the mount, which could keep a killed mount from ending (reasoned, not tried).
- **Left to try:** remember every name that the kernel has been given, and refuse once or twice accordingly. That costs memory for each file, and an open would still fail
  if the kernel had dropped the name but kept its node, of which it says nothing.
- **Test:** `TestX820...`, marked as a known bug.
