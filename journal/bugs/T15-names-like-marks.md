# T15. `sync` and `cp` skipped anything named `.twinfs-unfinished-*`

- **Found by** the review of 0f0cbb5.
- **Showed:** a whole directory was left out, in silence.
- **Cause:** marks were known by their prefix alone.
- **Fix:** a mark is an empty regular file whose name ends in 24 hexadecimal digits.
- **Test:** `TestT15ASyncThatSucceedsLeavesNothingOut`.
- **Cost:** none.
