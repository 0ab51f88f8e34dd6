# X1108. A job cannot list its moved directory while another has it locked (open)

- **Found by** a tester of [X1084](X1084-a-moved-directory-was-locked-twice.md)'s fix, whose cost it is.
- **Shows:** another machine moves a job's working directory, and a program locks it by the new path. The job's open of `.` gives `ESTALE` until that ends.
  So it does after a `cd` by the new path that came before a lock through the old node, or that the mount could not see.
- **Cause:** the directory has two nodes, and the kernel keeps locks for each. To allow the open is to allow a second lock, as in [X1086](X1086-both-nodes-were-open-before-the-lock.md).
- **Left to try:** having every open by name find the older node. It has not been built here; X1086's second attempt shows what it would cost.
- **Test:** `TestX1108...` in `test`, marked as a known bug.
