# X4660. Readers of a lock starve its writer

**How it showed.** Twelve programs polled a file under a shared `flock`, and a writer got no exclusive one in 15 s. PyTorch's file rendezvous of 16 ranks took over a minute.

**Cause.** Waiters only asked again, and each reader held its lock for two commits.

**Fix.** [A queue at the primary](../542-locks-are-queued.md), which says what that costs.

**Tests.** `TestX4660AWriterGetsItsLockAmongPollingReaders`, and `TestX4660ReadersWaitBehindAWriter`.
