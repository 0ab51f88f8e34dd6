# X220. A lost lock stopped the shell or the service that had only started its job

- **Found by** a tester of the first fixes.
- **Showed:** After `flock LOCK sh -c 'job &'` and a long cut, everything that the shell then ran got `EIO`, until the job ended. So did the rest of a service's process group.
- **Cause:** X21 took an exited taker's parent for the holder, and X148 its whole group, though neither had ever had the descriptor.
- **Fix:** If the taker opened the file itself, its parent does not stand in, nor does what still descends from the group's leader.
- **Test:** `TestX220ALostLockDoesNotStopWhatOnlyStartedItsJob`.
- **Cost:** An orphan that such a parent or leader has adopted as a subreaper escapes, as a daemon does (X145). The group's other orphans are still refused.
- **Since:** [X145](X145-lost-lock-threads-and-daemons.md)'s rule has replaced this one, and its cost.
