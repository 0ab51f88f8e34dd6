# X1704. A disaster that took `authority.pem` left no way to promote or restore

- **Found by** asking what [X1240](X1240-spared-credentials.md)'s fix needs. It was in no release.
- **Shows:** with a backup, the stores and every node's credential in hand, `restore` refused. The files could not be reached.
- **Fix:** a file `authority.lost` on the metadata server's own machine waives the signed list, or its age. Whoever can write there already has the server's disk and key.
- **Not chosen:** a flag on `promote`. A revoked administrator could give it.
- **Test:** `TestX1704...` in `test`.
