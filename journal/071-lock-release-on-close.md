# 71. A lock must not outlive the close that freed it

*2027-01-05.*

**Problem.** A `flock` or open-file lock is freed by the file's last close. FUSE sends that as a `release`, and `close` does not wait for
it. So a program could close a file, tell another machine, and that one be refused the lock. HDF5 could not open a file just closed at the
other site in 57 tries of 60.

**Options** (reasoned; only the last was built).

- *Unlock at `flush`,* which `close` does wait for. But it comes for every copy of a descriptor, and `flock(1)` relies on a lock that
  outlives the closing of one.
- *Wait a few round trips before refusing.* A guess about another machine's scheduler.
- *Mark the lock as doubtful at each `flush`.* Nothing says when the doubt is over: the closer may be descheduled before the kernel queues the release.
- **Ask the holder.** The release is in the kernel's queue before `close` returns. So a holder that is asked afterwards reads its queue to
  the end, finishes the releases of locked files, and answers. Only then does a refusal stand.

To find the end of the queue, the mount asks the kernel for zero cached bytes of a locked file (`NOTIFY_RETRIEVE`). The answer joins the queue like
any request. A call into its own mount point would do too, but needs a path that may have been unmounted.

A lock that is free costs nothing more. A refusal costs two more requests and a trip to the holder, or two seconds if that is dead or frozen.
`F_GETLK` asks in the same way. Those who wait for a lock do not need to.

At first the wait held one of the asker's turns, which its reads need too, and was made for any session. A hundred questions about sessions that
did not exist then took over a minute, and test/attack timed out. That was taken for an overloaded machine, until it happened again. Now the wait
holds no turn, and a session with no locks is not asked.
