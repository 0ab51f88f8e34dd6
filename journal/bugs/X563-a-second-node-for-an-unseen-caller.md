# X563: a caller that the mount cannot see can be given a second node for a file (open)

- **Found by** a tester of [X521](X521-two-renames-both-win.md)'s fix, which caused it.
- **Shows:** a thread looks up a name, another machine renames that, and the thread's next look-up is of the new name. What it opens then shares no mapped pages,
  FIFO's bytes or directory's lock with what was open on that mount before. So too with two names of a file that keeps changing, or at a cut-off site.
- **Cause:** those are just the look-ups of a rename that has been overtaken, and only the system call could tell them apart.
- **Tried:** [X561](X561-a-second-node-without-a-race.md) rules out what can be. Without the second node, two such callers both win a rename, which is commoner and worse.
- **Left to try:** `ESTALE` for an `open` of such a node. It would use up the call's one retry, and the kernel opens a FIFO without asking.
- **Test:** `TestX563...`, marked as a known bug.
