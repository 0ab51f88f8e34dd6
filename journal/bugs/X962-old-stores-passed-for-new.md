# X962. Five empty voters took stores of release 0.1.0 for new ones

- **Found by** a tester of X951's fix.
- **Showed:** they began an empty grid, answered from it unflagged, and confirmed changes.
- **Cause:** they asked only for the stores' epoch, which that release does not tell.
- **Fix:** a store whose last serial shows that it has registered counts as used too (`backup.StoresWereUsed`).
- **Cost:** none.
- **Test:** `TestX962...` in `internal/admin/backup`.
