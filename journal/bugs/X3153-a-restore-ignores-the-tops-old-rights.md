# X3153. A restore ignores the old rights of a project's top

- **Found by:** a review of the restore's rules.
- **Showed:** a file was deleted, and the top then opened to others. After a restore they read it, though the snapshot keeps them out.
- **Cause:** every directory but the top must guard its files as it did.
- **Fix:** what comes back is closed to those whom the old top kept out. See [366](../366-what-a-restore-may-reveal.md).
- **Test:** `TestX3153...`.
- **Cost:** it can have a narrower mode than it had, and an overwritten file that they could have opened is copied.
