# A32. `user sync` removed a low group when its last primary member left

- **Found by** independent testing of tokens, keys and accounts.
- **Showed.** The other members of `lab`, of gid 600, lost its files.
- **Cause.** As in A30: the filter kept a low group only while it was somebody's primary group.
- **Fix.** A group that the grid follows is followed, members and all, for as long as the directory has it.
- **Test.** `TestA32...` in `internal/admin/directory`.
- **Cost.** None.
