# Y21. Saves failed when a returning site died again

- **Found by** independent testing of saves across outages.
- **Showed:** twelve busy jobs all got `EIO`.
- **Cause:** a wait for a copy counted its patience from its own start, and then had one second left.
- **Fix:** patience counts from the last progress: see [waiting for a copy](../332-waiting-for-a-copy.md).
- **Test:** `TestY21ALongCopyOutlastsTheDeathOfItsSite`.
