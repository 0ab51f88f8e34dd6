# X721. An unseen job escaped its lost lock by becoming another user

- **Found by** the fixer of [X720](X720-a-lost-lock-and-another-user.md), by reading.
- **Showed:** As X720, for callers outside the mount's PID namespace. So too where descriptors were hidden, if the job did not descend from the taker's parent.
- **Cause:** Their requests name no process, so only the user tied them to a lock.
- **Fix:** A caller whose descriptors cannot be seen works under every user's locks on that mount. That replaces the rules of X560 and X720.
- **Test:** `TestX721...`.
- **Cost:** After a cut that loses one user's lock, every such caller gets `EIO` for its changes until that is let go, and for the files that it wrote while it was held.
  A mount that shares its callers' PID namespace, and may trace them, is as before.
