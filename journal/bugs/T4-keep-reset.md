# T4. `trash on` or `versions on` cut the keeping time to seven days

- **Found by** the review of 0f0cbb5.
- **Showed:** a trash of 90 days began to expire after 7.
- **Cause:** the flag's default was always sent.
- **Fix:** without `--keep`, `QuotaChange.keep_time` has the primary leave a time that the project has, had while its trash was on, or inherits.
- **Test:** `TestT4TurningVersionsOnDoesNotShortenTheTrashUnasked`, `TestT4ATrashThatIsTurnedOnAgainKeepsItsTime`.
- **Cost:** one field. A primary of release 0.1.0 ignores it, and is sent the time in force, which a trash that is off does not show.
