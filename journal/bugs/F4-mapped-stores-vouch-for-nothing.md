# F4. msync, and a close after mapped stores, succeeded with the file at one site

- **Found by** the review of 0f0cbb5.
- **Showed:** After a child's close had saved the stores and a site had lost its copy, `msync`, `close` and another descriptor's `fsync` all returned 0.
- **Cause:** Only the handle's own last dirty set was confirmed again, and mapped stores are saved through a private handle.
- **Fix:** As for S6. A merge passes its confirmation to the shared vnode.
- **Test:** `TestF4EveryCloseAndSyncVouchesForWhatWasSavedEarlier`.
- **Cost:** As for S6.
