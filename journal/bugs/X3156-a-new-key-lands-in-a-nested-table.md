# X3156. A new key of `cluster.toml` landed in a nested table

- **Found by:** CI, in the tests of the browser and of snapshots.
- **Showed:** giving scopes to an issuer that has `[issuer.users]` failed with "it cannot be edited as it is laid out".
- **Cause:** since 31430b7b a new key went after the entry's last line, and so into the nested table. The check of the result refused that.
- **Fix:** it goes after the entry's own last key.
- **Test:** `TestX3156...`.
