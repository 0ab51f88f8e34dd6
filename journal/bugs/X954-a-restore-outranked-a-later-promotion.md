# X954. A voter that remembered a restore overruled a later promotion

- **Found by** a tester of X912's fix.
- **Showed:** after a restore, an old disk turned up and was promoted, with empty voters. When a server of the restored history returned, all took its log, the epoch went back, and the primary stopped again and again.
- **Cause:** a restore takes its term from the clock. A promotion took its epoch from there, but only added to the term that the voters knew.
- **Fix:** a promotion's term comes from the clock too (`Voter.Force`).
- **Cost:** none. As with the epoch, the promoted machine's clock must be past the time of the restore.
- **Test:** `TestX954...` in `internal/cluster/membership`.
