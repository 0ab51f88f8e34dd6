# X3618. A token reads what a file held between two stays in the trash

- **Found by:** a review of what [A31](A31-a-token-read-the-past-from-outside-its-scope.md) left.
- **Shows:** If a file leaves a token's scope through the trash and comes back the same way, the token reads the versions that it had outside.
- **Cause:** `namedBeforeTrash` takes any removal from a name for one that was restored to it.
- **Open.** No fix has been tried. One that might do: record where a restore came from.
- **Test:** `TestX3618...`, which is expected to fail.
