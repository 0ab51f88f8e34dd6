# V3. A restore put a private directory's files into an open one

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** a directory of mode 700 was made again with 755, and kept that mode when it was restored.
- **Cause:** any directory of the caller's could stand in for the old one.
- **Fix:** a stand-in gets the old attributes first. No file goes below a directory that stays more open than it was, apart from the project's top. See [341](../341-a-restore-only-adds-and-replaces.md).
- **Test:** `TestV3...`.
- **Cost:** one file cannot be restored below a directory that has been opened since. It can be copied.
