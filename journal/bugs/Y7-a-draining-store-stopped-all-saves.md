# Y7. A site whose only live store was draining was never dropped

- **Found by:** independent testing of outages.
- **Showed:** every large save gave `EIO` after 53 s.
- **Cause:** clients took that store for unusable, and the primary for alive.
- **Fix:** it keeps no site in sync, and lets none back in. The status suggests `node undrain`.
- **Test:** `TestY7AStoreThatIsDrainingDoesNotKeepItsSiteIn`.
- **Cost:** saves are single-site until that site has a store in service.
