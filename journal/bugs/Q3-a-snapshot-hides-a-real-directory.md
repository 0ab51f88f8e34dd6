# Q3. A project's first snapshot hid a real `.twinfs-snapshots`

- **Found by:** independent testing as an operator.
- **Showed:** its files gave `ENOENT`, and copies took the snapshots in their place.
- **Cause:** look-ups gave the name to the snapshots, and listings to the entry.
- **Fix:** an entry keeps the name.
- **Test:** `TestQ3...`.
- **Cost:** the snapshots cannot be read until it is renamed.
