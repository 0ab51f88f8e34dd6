# X221. An orphan in a container changed other files under a lost lock

- **Found by** a tester of the first fixes.
- **Showed:** X148's job, run in a namespace of processes, overwrote the next holder's result.
- **Cause:** `/proc` then gives several numbers for a process's group, which were read as none.
- **Fix:** The first is taken, which is the mount's own. A container's first process adopts its orphans, so descent through it clears nobody (X220).
- **Test:** `TestX221ALostLockStopsAnOrphanInAContainer`, where a namespace can be made.
- **Cost:** The rest of that group in the container is refused too, until the lost lock is let go.
- **Since:** [X145](X145-lost-lock-threads-and-daemons.md)'s rule has replaced this one, and its cost.
