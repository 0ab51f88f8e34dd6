# X557: `node remove` waited ten minutes for commands that had been killed

- **Found by** the audit, whose story of a store's removal no longer finished.
- **Cause:** [X580](X580-remove-before-an-overwrite.md)'s fix took any session that had not reported since a failover for a reader of every file.
- **Fix:** copies that have been moved wait only for readers that have reported. Those that no file has still wait for all.
- **Test:** `TestX557ASessionThatHasNotReportedPinsNothing`.
- **Cost:** [X558](X558-remove-under-a-silent-reader.md), which has since been fixed.
