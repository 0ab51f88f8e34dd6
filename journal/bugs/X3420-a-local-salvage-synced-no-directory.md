# X3420. A local salvage synced no directory

- **Found by** reading the code. No power was cut to show it.
- **Cause:** it synced each file, and then advised `node release`, which deletes the other copies. A power cut could still take the files' names.
- **Fix:** it syncs every directory, and the one above, before it reports success.
- **Test:** `TestX3420ALocalSalvageSyncsEveryDirectory`.
