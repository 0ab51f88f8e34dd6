# X145. A holder with threads, or a daemon, changes other files under a lost lock (open)

- **Showed:** Each overwrote the next holder's result after a long cut.
- **Cause:** X21 knows a job by its ancestors or process group (X148), which a daemon leaves, and spares a process with several threads.
- **Not fixed:** Nothing tells which of a server's threads work under a lock, and its other files are promised to outlast a cut. The taker's thread is no guide, as Go moves work between threads.
- **Test:** `TestX145ALostLockStopsAHolderWithThreadsAndADaemon`, marked.
