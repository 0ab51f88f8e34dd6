# E1. Changes got `EIO` while a site's drop waited for stores

- **Found by:** independent testing of outages.
- **Showed:** `EROFS` came only 14.6 s after the fault.
- **Cause:** the primary asked whether it might drop the site, and not whether that could be recorded.
- **Fix:** it takes no changes once the drop has waited 0.8 s for the stores.
- **Test:** `TestE1APrimaryThatCannotRecordADropTakesNoChanges`.
