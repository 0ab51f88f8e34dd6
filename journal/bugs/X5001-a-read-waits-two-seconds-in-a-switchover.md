# X5001. A read waits two seconds in a switchover

- **Found by:** `twinfs-test bench failover`, in at least two switchovers of thirteen, and in none of 0.4.0's eight. The target is 1 s.
- **Showed:** a read of a file that the other site was rewriting took 2.02 s. It gave the right answer.
- **Cause:** not traced. The time is that of `newcomersPatience`, for which a new primary makes [a reader wait for the file's writers](../375-a-reader-asks-the-writers.md) to find it.
  The sessions to wait for are listed once. So a writer whose lease ends meanwhile, by a request that does not count as a sign of it, might be waited for in vain. That is by reading, and 0.4.0 has the same code.
- **Open.**
- **Test:** none.
