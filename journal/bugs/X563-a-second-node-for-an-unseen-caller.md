# X563: a caller that the mount cannot see could open a second node for a file

- **Found by** a tester of [X521](X521-two-renames-both-win.md)'s fix, which caused it.
- **Showed:** a thread looked up a name, another machine renamed that, and the thread's next look-up was of the new name. What it opened then shared no mapped pages
  or directory's lock with what was open on that mount before. So too with two names of a file that kept changing, or at a cut-off site.
- **Cause:** those are just the look-ups of a rename that has been overtaken, and only the system call could tell them apart.
- **Fix:** an open shows that it was no rename. It gets `ESTALE`, and the kernel's second try finds the usual node. A directory keeps its second node unless the first is open.
- **Tests:** `TestX563...`.
- **Cost:** that uses up the call's one retry, so after another lost race the program sees `ESTALE`. One that has just made such a directory its working directory can find that `getcwd` fails.
- **See also:** [X820](X820-a-second-node-for-a-fifo.md), for FIFOs and sockets.
