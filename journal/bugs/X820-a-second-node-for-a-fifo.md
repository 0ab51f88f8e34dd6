# X820: a caller that the mount cannot see could be given a second node for a FIFO

- **Found by** the fixer of [X563](X563-a-second-node-for-an-unseen-caller.md), as what that leaves.
- **Showed:** as X563. The second node had a buffer of its own.
- **Cause:** the kernel opens a FIFO, and connects to a socket, without asking. So the look-up is the only request, and it is just like an overtaken rename's.
  The usual node would let two such renames both win ([X521](X521-two-renames-both-win.md)).
- **Fix:** a FIFO's second node is shown as a regular file, and a socket's as a symbolic link. A rename only needs it to be another node. Any other use makes the kernel ask,
  gets `ESTALE`, and finds the usual node at its second try.
- **Tests:** `TestX820...`.
- **Cost:** that uses up the call's one retry, now also for `stat`, `chmod` and `link`. [X1040](X1040-a-stand-in-that-is-never-asked-about.md) is what is left.
- **Tried before,** each on a mount in a process namespace of its own, with the target's name known to the kernel and not. The renames were overtaken by delaying that look-up.

  | the look-up gets | opens | overtaken renames |
  |---|---|---|
  | `ESTALE`, once | right | both won 20 of 20, if the kernel knew the name |
  | `ESTALE`, twice | fail with it, unless the kernel knew the name | right |
  | a symbolic link, which a rename does not follow, and whose reading gets `ESTALE` | right, but `ELOOP` with `O_NOFOLLOW` | right |
  | the usual node, if a `NOTIFY_INVAL_ENTRY` since the first look-up has shown the directory to be unlocked | right after a pause; a program that polls both names had a second node in 10 and 22 of 100 races, against 48 and 56 | right |

  The last only narrows the race. Its message also waits in the kernel for a lock whose holder waits for the mount, which could keep a killed mount from ending (reasoned; in [X190](X190-unseen-rename-does-nothing.md)'s trials it did not).
- **Not built:** remembering every name that the kernel has been given, to refuse once or twice accordingly. It drops names and says nothing, so that would be a guess.
