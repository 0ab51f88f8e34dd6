# Q25. A failed producer emptied the last dump

- **Found by:** independent testing of recovery.
- **Showed:** `false | twinfs cp - twinfs:/dump` left an empty file, and nothing had the old one.
- **Cause:** a pipe's reader cannot tell failure from the end.
- **Fix:** the safety net keeps what `cp -` replaces.
- **Test:** `TestQ25...`.
- **Cost:** room for seven days, outside quotas.
