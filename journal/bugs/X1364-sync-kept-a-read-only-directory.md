# X1364. `sync --delete` could not remove a read-only directory that it had made

- **Found by** a tester of the clients.
- **Showed.** It failed with "permission denied" at every run, unless the user was an administrator.
- **Cause.** Only directories that were being filled were made writable.
- **Fix.** So are those that are being emptied. One that stays gets its mode back.
- **Test.** `TestX1364...` in `test`.
- **Cost.** If the run is killed just then, the directory stays writable by its owner.
