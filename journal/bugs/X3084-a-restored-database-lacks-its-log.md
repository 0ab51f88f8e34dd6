# X3084. A restored database lacks its log

- **Found by:** independent testing of restores, against 0.3.0.
- **Class:** wrong answer.
- **Promise:** `trash restore` brings back the last deleted file of each name, and fails if it left something.
- **Showed:** a tree was removed within 2 s of a commit, `db-wal` before `db`. The restore left the log, exited 0, and the commit was missing. `Gemfile.lock` is left likewise, one time in ten after `twinfs rm -r` or a `DELETE` of a fresh tree, and at any age if its `mtime` is ahead. 0.3.0 restores them.
- **Cause:** since 181438a4, `Deletion.Ends` takes such a file for spent. A database that is in use has always just been written.
- **Fix:** a `-wal` comes back if it was written after its database, or went with it. So does any `.lock` that is not empty. A restore fails if it leaves a file that is in doubt.
- **Test:** `TestX3084...` and `TestX3075...`.
