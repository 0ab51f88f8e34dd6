# X721. An unseen job escapes its lost lock by becoming another user (open)

- **Found by** the fixer of [X720](X720-a-lost-lock-and-another-user.md), by reading.
- **Shows:** As X720, for callers outside the mount's PID namespace. So too where descriptors are hidden, if the job does not descend from the taker's parent.
- **Cause:** Their requests name no process, so only the user ties them to a lock.
- **Left to try:** Holding such callers to every user's locks. One user's lost lock would then fail everyone's open files on that mount, which are promised to outlast a cut.
- **Test:** `TestX721...`, marked as a known bug.
