# X1320. A flagged read undid a rename that its own site had confirmed alone

- **Found by** a tester of the core. It broke PR27 and PR35.
- **Showed:** a site that was still owed contents went on alone, and confirmed renames and a `chmod` of those files. Once its answers were flagged, it showed the files that had been replaced.
- **Cause:** such changes were noted only while both sites were in sync.
- **Fix:** they are noted for any site that is in sync and behind.
- **Cost:** those files give `EIO` until the other site is back, as they do unflagged.
- **Test:** `TestX1320...` in `meta/namespace`.
