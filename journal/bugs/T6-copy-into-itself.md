# T6. `sync` and `cp` did not see that a mount is the same grid

- **Found by** the review of 0f0cbb5.
- **Showed:** `sync --delete` deleted its own source, and `cp -r` never ended.
- **Cause:** overlap was checked only between two of the grid's paths.
- **Fix:** a local path stands for the trees of the grid that it is in or contains, unless `--exclude` leaves that mount out. A source inside its destination is now refused without `--delete` too, since the copy could overwrite it.
- **Test:** `TestT6ACopyBetweenAMountAndItsGridIsNeverIntoItself`, `TestT1AnAmbiguousPathIsRefused`.
- **Cost:** such a mount's agent must answer. `cp -r twinfs:/a/b/. twinfs:/a` is refused.
