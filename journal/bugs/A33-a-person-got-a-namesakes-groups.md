# A33. `user sync` gave a person the groups of a system account of the same name

- **Found by** independent testing of tokens, keys and accounts.
- **Showed.** A group's one member was `uid=amanda,ou=services`, of number 33. The person `uid=amanda,ou=people` joined it.
- **Cause.** A member's DN was made into a name before the filter dropped its entry.
- **Fix.** A member stays a DN until the filter has run. A bare name that could mean either counts for neither, and the run says so.
- **Test.** `TestA33...` in `internal/admin/directory`.
- **Cost.** Such a person leaves the groups that give only the bare name.
