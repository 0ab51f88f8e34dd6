# X3941. A member is taken for a newcomer

- **Found by:** independent testing of the fixes to the servers.
- **Promise:** root and the project's owner can restore anyone's files (snapshots.md). It worked before the fix of X3621.
- **Showed:** a project and its member passed from one group to another. `snapshot restore` then left her deleted file, even for root, and said falsely that the project had been closed to her.
- **Cause:** `letsOwnerIn`, in `internal/meta/namespace/exposure.go`, judges the snapshot's top by the owner's present groups.
- **Fix:** that of [X3925](X3925-a-member-is-taken-for-a-newcomer.md), which is the same bug. The script passes with it.
- **Test:** `TestX3925...`.
