# X3153. A restore ignores the old rights of a project's top

- **Found by:** a review of the restore's rules.
- **Showed:** a file was deleted, and the top then opened to others. After a restore they read it, though the snapshot keeps them out.
- **Cause:** every directory but the top must guard its files as it did.
- **Fix:** open. With the same check for the top, one new member would end all restores from older snapshots. Narrowing each restored file's own rights might do.
- **Test:** `TestX3153...`, expected to fail. The model leaves tops' rights alone.
