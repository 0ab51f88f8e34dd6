# S10. A close that waited for a copy succeeded when it gave up

- **Found by** the review of 0f0cbb5.
- **Showed:** A file that was synced during an outage was closed after it. The close waited for the copy, lost its primary or its patience, and returned 0 with the file at one site.
- **Cause:** `reconfirm` turned every error but `NeedsRepair` into success, and asked nothing of a primary that it could not reach.
- **Fix:** `files/vouch.go`, with S6 and F4. A close or `fsync` succeeds on a primary's fresh word, and on one other proof only: with no primary in reach, a server shows that the sites are parted and that this generation had reached both.
- **Test:** `TestS10ACloseThatWaitsForACopyDoesNotSucceedWithoutIt`. Its case of ten minutes runs with the client's limit shortened to 20 s.
- **Cost:** A writer's close that is cut off from the primary gives `EIO` although its last `fsync` succeeded, if the sites are still together, or no server answers, or the file is single-site.
