# Q22. The safety net passed over a file whose stores later returned

- **Found by:** independent testing of recovery.
- **Showed:** a file was deleted through WebDAV while both its stores were given up. They came back, and it could not be restored.
- **Cause:** a file with no copy on record counted as lost.
- **Fix:** it counts so only if no store is given up and not yet removed, or is still being compared.
- **Test:** `TestQ22...`.
- **Cost:** such a file counts as unreadable until `trash empty`, or for a week.
- **Also listed as** KJ3, from [174](../174-attacking-the-safety-net.md).
