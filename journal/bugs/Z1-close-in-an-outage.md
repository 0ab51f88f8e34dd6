# Z1. A close in an outage left the file on one machine

- **Found by** independent testing of saves across outages.
- **Showed:** a job's file was saved in the background, and a site died. Its `close` succeeded, and one store's loss then lost the file.
- **Cause:** `catalog.Confirm` passed any generation that had reached both sites.
- **Fix:** that exception is deleted: see [one count of copies](../330-one-count-of-copies.md). A read-only client makes none either, for bytes that it saved unasked.
- **Test:** `TestZ1AConfirmationInAnOutageNeedsTwoMachines`.
- **Cost:** in an outage, an `fsync` or a writer's `close` of an older file waits for a copy of it, even with nothing to save.
