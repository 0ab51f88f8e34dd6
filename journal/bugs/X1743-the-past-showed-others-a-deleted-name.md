# X1743. The view of the past showed others a deleted file's name

- **Found by** the audit's story `the_past_and_the_caches_are_private`. It was in no release.
- **Showed:** Ada deletes a file from a directory that all may list. Bob sees its name under `.twinfs-versions/@TIME`, though not its contents. Release 0.2.0 promised that he would not.
- **Cause:** the fix of [X1540](X1540-a-copy-of-the-past-left-files-out.md) took a name that the caller could have listed then for no secret. But deleting a file is how its owner takes the name back.
- **Fix:** that rule is deleted. `WITHHELD-files-of-other-users` always stands in, so a copy of the past still fails.
- **Left:** one who may search the directory and guesses the name gets `EACCES` under `@TIME`, not `ENOENT`. The servers of 0.2.0 told a client as much, by an entry without a name.
- **Tests:** `TestAFormerEntryLeadsOnlyWhereALookUpWould` in `internal/meta/namespace`, and `TestX1540...` in `test`.
