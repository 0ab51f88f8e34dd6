# X521: two mounts both won a rename, with no fault

- **Found by** a tester of the clients.
- **Showed:** workers on two mounts claimed a job by renaming it, and in 5 to 14% of races both got 0. Of two exchanges, both returned 0 and one was made.
- **Cause:** the kernel looks up the two names in turn, and ends the call with success if both give one node. The other mount's rename fell in between.
- **Fix:** the mount notes each thread's last look-up. If the next finds that node under another name, and the caller may be in a rename, it is given a spare node, so the kernel asks (`mount/twonames.go`).
- **Not chosen:** `ESTALE`, after which there is only one more try; and "no such name", which would make an exchange fail.
- **Test:** `TestX521OnlyOneOfTwoMountsWinsARename`.
- **Cost:** two uses of a map for each look-up, not measured. A caller whose system call cannot be seen may open such a spare node, whose mappings are then as if on another machine.
- **Left:** see [X190](X190-unseen-rename-does-nothing.md) and [X563](X563-a-second-node-for-an-unseen-caller.md).
