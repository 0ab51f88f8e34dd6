# X3940. A colleague's deletion stops a rollback

- **Found by:** independent testing of the fixes to the servers.
- **Promise:** `rollback` undoes contents, deletions and renames (versions.md). It worked before the fix of X3629.
- **Showed:** a user renamed her directory in a shared project, and overwrote a file in it. A colleague deleted an unrelated file beside that directory.
  Her rollback of the directory was then refused as "another user's to put back". Without his deletion it succeeds.
- **Cause:** `addDoubt`, in `internal/meta/namespace/historyquery.go`, reports a withheld entry for any name if the directory has one of that time.
  `hadAnother`, in `internal/client/history/plan.go`, takes that for another file that had the name.
- **Fix:** the rollback then reads the parent's history. It goes on if nothing withheld had ended when the directory got its new one.
  To ignore the stand-in always would roll back the wrong directory after a colleague had swapped two. That leaves [X4070](X4070-a-name-that-may-have-been-a-colleagues.md).
- **Test:** `TestX3940...`.
