# KJ56. Each primary began the audit of copies again

- **Found by** a review of the journal, and reproduced on repair's rig.
- **Showed:** with failovers more often than a round took, a store's last copies were never compared, and a lost one was not replaced.
- **Cause:** the audit's place was only in the primary's memory.
- **Fix:** it is recorded every four pages, of 2,048 copies each.
- **Test:** `TestKJ56...` in `internal/meta/repair`.
- **Cost:** an idle grid with large stores makes a small commit now and then.
