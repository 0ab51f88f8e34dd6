# X148. A job that was left in the background changed other files under a lost lock

- **Found by** a tester of the first fixes.
- **Showed:** `flock LOCK sh -c 'job &'` overwrote the next holder's result after a long cut.
- **Cause:** X21 knows a job by its ancestors, and they had exited.
- **Fix:** If the taker has exited, and led its process group or has lost its parent too, that group stands in.
- **Test:** `TestX148ALostLockStopsAJobThatWasLeftInTheBackground`.
- **Cost:** The rest of that group is refused too, until the lost lock is let go.
- **Since:** [X145](X145-lost-lock-threads-and-daemons.md)'s rule has replaced this one, and its cost.
