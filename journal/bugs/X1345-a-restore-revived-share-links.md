# X1345. Restoring an administrator's copy revived share links that had been withdrawn

- **Found by** a tester of the clients.
- **Showed:** `twinfs sync DIR DIR.bak`, a withdrawal, and `twinfs sync DIR.bak DIR` made the link work again. So did root's `rsync -aX` on a mount.
- **Cause:** a link works while the file has its mark, an extended attribute that root could list and set.
- **Fix:** only a gateway may list, read or set a mark. Root may still remove one. `cp` and `sync` skip the marks that older backups have.
- **Cost:** `rsync -X` from such a backup reports that it cannot set them. Until the metadata servers are upgraded, it still can.
- **Test:** `TestX1345...` in `internal/meta/namespace`.
