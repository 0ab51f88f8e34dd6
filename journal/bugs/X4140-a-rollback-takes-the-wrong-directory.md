# X4140. A rollback takes the wrong directory after a colleague's rename

- **Found by:** independent testing of the fix of [X3940](X3940-a-colleagues-deletion-stops-a-rollback.md).
- **Promise:** `rollback` undoes contents, deletions and renames, or says that it cannot, and fails (versions.md).
- **Showed:** Bob renamed or deleted `current`, and Ada renamed her `next` to that. Her rollback of `current` reverted what had been `next`, and exited 0.
  That is [X642](X642-rollback-of-a-swapped-directory.md) again. Before the fix of X3940 it was refused.
- **Cause:** `hadAnother`, in `internal/client/history/plan.go`, goes on if it sees the directory's own former name. That does not show that no other had the new one.
- **Fix:** that part of the fix is undone, so the rollback is refused again. This widens [X4070](X4070-a-name-that-may-have-been-a-colleagues.md).
  X3940's test had a rename after the colleague's deletion, which looks the same to the caller. It now has them in the order of the first report.
- **Test:** `TestX4140...`.
