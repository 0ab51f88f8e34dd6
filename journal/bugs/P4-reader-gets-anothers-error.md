# P4. A read failed with the error of another program's save

- **Found by** the audit of 0f0cbb5.
- **Showed:** `read` gave `EDQUOT`, `ENOSPC` or `EROFS` while another program had unsaved stores in a mapping of the file.
- **Cause:** A read saves those first, and returned the outcome.
- **Fix:** Reads, page faults, seeks for holes, and a reader's close or unlock go through `Pages.Settle`, which fails only if the call is interrupted. The writers are told as before.
- **Test:** `TestP4AReaderIsNotFailedByAnothersMappedPages`.
- **Cost:** None.
