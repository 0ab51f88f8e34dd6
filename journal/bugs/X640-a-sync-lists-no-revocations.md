# X640: a restore or a forced promotion revived the users that a sync had removed

- **Found by** a tester of the operator's tools.
- **Seen:** afterwards both the departed user's credential and a namesake's read the departed user's files.
- **Cause:** `user sync` revokes when it removes or renames, and did not add to [X231](X231-revocations-are-undone.md)'s list.
- **Fix:** every sync lists each holder whose credentials have all been revoked, if the list lacks that. It goes by the grid's records, so it also makes up for a sync that was interrupted.
- **Test:** `TestX640ASyncsRevocationsOutlastARestore`.
- **Cost:** a sync reads the table of holders, and fails, with its changes made, if it has something to list and cannot write beside `cluster.toml`.
- **Later:** the name still led to the old account; see [X741](X741-a-restore-gives-a-namesake-the-old-account.md).
