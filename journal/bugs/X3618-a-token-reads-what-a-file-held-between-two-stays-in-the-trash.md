# X3618. A token reads what a file held between two stays in the trash

- **Found by:** a review of what [A31](A31-a-token-read-the-past-from-outside-its-scope.md) left.
- **Shows:** If a file leaves a token's scope through the trash and comes back the same way, the token reads the versions that it had outside.
- **Cause:** `namedBeforeTrash` takes any removal from a name for one that was restored to it.
- **Fix:** a restore to the very name that was deleted keeps that name's arrival. Any other is a new arrival. See [409](../409-an-arrival-is-later-than-what-it-brings.md).
- **Test:** `TestX3618...`.
