# X3925. A member is taken for a newcomer

- **Found by:** independent testing of the fixes to restores, snapshots and the operator's tools.
- **Promise:** root and the project's owner can restore anyone's files (snapshots.md).
- **Showed:** after `chgrp` of the top and `group remove-member`, the restore left a member's directory, saying that the project had been closed to him. It worked before the fix of X3621.
- **Cause:** `keptOwnerOut` in `internal/meta/namespace/exposure.go` judges the snapshot's top by the owner's present groups.
- **Fix:** if the top has another group now, the owner of a file in its old group counts as a member of then. That widens [X3761](X3761-a-newcomer-with-no-account-passes-for-a-member.md).
- **Test:** `TestX3925...`.
