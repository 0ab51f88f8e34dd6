# U5. After `rm -rf` and `trash restore`, SQLite undid its last commit

- **Found by:** independent testing as a researcher.
- **Showed:** a closed database was removed with its folder, and restored. Its table had none of its 1,000 rows, and Git found stale locks.
- **Cause:** a restore took every name that had ever been deleted from the tree, and so the journal whose deletion had been the commit. `.twinfs-versions/DIR@TIME` listed the same.
- **Fix:** both leave a journal or a lock that a change of its file had ended. See [340](../340-undoing-a-removal.md).
- **Test:** `TestU5...`, in `test` and `internal/client/history`.
- **Cost:** the restore of a tree that was removed within 2 s of a commit fails, and names the journal that it left.
