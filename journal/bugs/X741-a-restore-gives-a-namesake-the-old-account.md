# X741. After a restore, a name that a sync gave to a new user leads to the old account (open)

- **Found by** [X640](X640-a-sync-lists-no-revocations.md)'s fixer, by reading.
- **Shows:** a sync removes a user and adds a namesake, and an earlier backup is restored. A credential that is then issued to the name, before the next sync, reads the departed user's private files.
  A forced promotion can undo the sync in the same way.
- **Cause:** the administrator's list of revocations has credentials, and no accounts.
- **Why it stays:** the list would need a new kind of entry, by which a restore removes an account. That was not tried.
- **Test:** `TestX741...`, expected to fail.
