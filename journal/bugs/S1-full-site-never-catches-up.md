# S1: a nearly full site never caught up with files that were overwritten in place

- **Found by** the review of 0f0cbb5.
- **Seen:** the files stayed single-site for ever, though they would have fitted.
- **Cause:** a replaced copy was kept until its successor had come, however full its store.
- **Fix:** a store keeps a replaced copy only if it can spare the room, and could take another of that size (`Store.canSpare`).
- **Test:** `TestS1ANearlyFullSiteCatchesUpWithFilesThatWereOverwrittenWhileItWasAway`.
- **Cost:** such a site, if it is cut off meanwhile, gives `EIO` for those files in place of their older contents.
