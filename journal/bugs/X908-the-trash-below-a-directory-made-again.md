# X908. A file could not be restored by its path once its directory had been made again

- **Found by** [X907](X907-the-way-to-the-trash-was-reclaimed.md)'s fixer, with its tester's script.
- **Showed:** after `rm -r run; mkdir run`, `trash restore run/f` said that the trash had nothing there.
- **Cause:** the listing was of what had been below the new directory's inode.
- **Fix:** removed directories of the same path count too, if the new ones have their owners and let in nobody new.
- **Failed:** counting them all. `TestTheTrashKeepsOthersOut` showed a private file restored into another user's directory.
- **Cost:** none.
- **Test:** `TestX908...` in `meta/namespace`.
