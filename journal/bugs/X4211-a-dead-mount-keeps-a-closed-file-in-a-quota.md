# X4211. A dead mount keeps a closed file in a quota

- **Found by:** independent testing of the core. Two records ended with a project's usage above the sum of its files.
- **Class:** an error where none is due.
- **Promise:** quotas.md: a deleted file counts "while it is in a trash, or still open".
- **Showed:** a job deleted its scratch file, and kept it open. Another mount died with an unrelated file open, and the lease moved. The job closed its file.
  For the next ten minutes that still counted, and saves into the empty project gave `EDQUOT`. If the other mount lives, the room comes back.
- **Cause:** read, and not confirmed. `orphanReaper.reclaim` in `internal/meta/sessions/reclaim.go` stops counting a file only once `held` is false.
  After a failover that is true of every file while any session has yet to report, and a dead one lasts for `session_autoclose`.
  Keeping the contents meanwhile is right. Charging for them could go by `reportedOpen`, as it does when the count begins.
- **Fix:** none yet.
- **Test:** `test/finds/X4211-a-dead-mount-keeps-a-closed-file-in-a-quota.py`
