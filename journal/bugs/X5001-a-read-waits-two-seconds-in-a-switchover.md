# X5001. A read waits two seconds in a switchover

- **Found by:** `twinfs-test bench failover switchover`, in 24 trials of 180. It was not seen in 0.4.0's eight. The target is 1 s.
- **Showed:** a read of a file that the other site was rewriting took 2.02 s. It gave the right answer.
- **Cause:** [a reader's question to the writer](../375-a-reader-asks-the-writers.md) stays with the old primary, which waits all of `holderPatience` for an answer. Probably the writer has hung up on that server.
- **Open.** [A patch](../patches/799-askers-leave-a-former-primary.patch) sends the reader on to the new primary, and [showed no such read in 90 trials](../799-the-gate-on-0.5.0.md#the-read-that-waits-in-a-switchover).
- **Test:** none.
