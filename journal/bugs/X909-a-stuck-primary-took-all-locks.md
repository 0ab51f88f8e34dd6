# X909. While commits stood still, the primary took every live client's locks

- **Found by** a tester of the core.
- **Showed:** a site was down, and the witness's disk hung for 40 s. Afterwards a second mount got an exclusive lock that a connected one still held.
- **Cause:** a primary that is stuck tells clients that it is not current, so they send it nothing. It counted that as their silence.
- **Fix:** silence is counted only from when it was last current again, as after a failover (`Manager.Deaf`). So is the longest wait for a report of open files.
- **Cost:** a dead client's locks last until the primary has been current for a whole `session_timeout`.
- **Tests:** `TestX909...` in `test` and `meta/sessions`.
