# X3171. In mid-upgrade, a discard took all the versions of a moved file

- **Found by:** a review of B2's fix.
- **Showed:** by reading: a discard in the directory that a file had left also ended its later versions.
- **Cause:** a primary of 0.3.0 ignores the time that bounds a discard.
- **Fix:** a page of history says whether protocol 6 is retired. Until then no bounded discard is sent, and the command fails if that left versions.
- **Test:** `TestX3171...`, against the last release.
- **Cost:** one field in a reply.
