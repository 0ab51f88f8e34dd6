# Z12. `.twinfs-versions/@TIME` gave another time's contents

- **Found by:** a review of the documented limits.
- **Showed:** 18 of 40 times gave an earlier step of a busy file, with no error.
- **Cause:** the last version before a skipped time stood in for it.
- **Fix:** such a file is listed, and gives `EACCES`, like one that is gone for good.
- **Test:** `TestZ12...`.
- **Cost:** a copy of a past directory fails at a sampled log. Its nearest version is under `NAME@TIME`.
