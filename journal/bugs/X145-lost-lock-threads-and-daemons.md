# X145. A holder with threads, or a daemon, changed other files under a lost lock

- **Found by** a tester of the first fixes.
- **Showed:** Each overwrote the next holder's result after a long cut.
- **Cause:** X21 knew a job by its ancestors or process group (X148), which a daemon leaves, and spared a process with several threads.
- **Fix:** One rule. A process works under a lock if it or an ancestor took it, or has the locked file open, as whoever has inherited the lock does. Threads make no difference. The guesses by parent and group (X148, X220, X221) are gone.
- **Test:** `TestX145ALostLockStopsAHolderWithThreadsAndADaemon`.
- **Cost:** A server that has lost such a lock can change no file until it lets go, but for those that have no name. Nor can a program on that mount that only has the locked file open.
  A process's first change after each new lock lists its descriptors and its ancestors'.
- **Left:** A program that neither descends from a holder nor has the file open is no part of the job, even if it takes orders from it.
