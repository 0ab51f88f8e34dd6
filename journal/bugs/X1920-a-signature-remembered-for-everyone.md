# X1920. A mount's socket remembered one user's signature for everyone

**Symptom.** Found by reading, and not run on a grid. On a mount with `--write-behind`, a local user could have named another's directory by its number, past closed directories above it.

**Cause.** A delegation's shadow gives one signature that is good for all of the session's inodes. The agent remembered by inode alone that a signature had been checked, so one user's check passed another's guess.

**Fix.** It remembers each user's signatures apart.

**Test.** `TestX1920OneUsersSignatureVouchesForNoOther`.
