# V2. A second restore destroyed what the first had replaced

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** each run kept another version of the same bytes, until the safety net gave up the only copy of an edit.
- **Cause:** contents were compared by their generation, which a restore raises.
- **Fix:** they are compared by their extents. `versions restore` skips contents that it has put back already.
- **Test:** `TestV2...`.
