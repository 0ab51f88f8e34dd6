# A31. A token read what a file had held before it was moved into scope

- **Found by** independent testing of tokens, keys and accounts.
- **Showed.** A study was cleaned and then moved to a public folder. A token for that folder read the old table, and a deleted list.
- **Cause.** The past was judged by where the inode is now. So were the snapshots of a project that had been renamed. A token for one file also learnt when the names beside it had been deleted.
- **Fix.** A token sees only what ended after its tree came into the scopes: see [370](../370-scopes-and-the-past.md).
- **Test.** `TestA31...` in `internal/meta/namespace`.
- **Cost.** A token for less than a whole project also loses sight of what came before a rename within its scope.
- **Followed by:** [X3617](X3617-a-clock-that-is-set-back-shows-a-token-the-past.md), [X3618](X3618-a-token-reads-what-a-file-held-between-two-stays-in-the-trash.md), [X3619](X3619-a-token-reads-the-past-that-a-new-project-inherits.md).
