# Y34. One waiting save stopped every change on a busy mount

- **Found by** independent testing of saves across outages.
- **Showed:** after 131,072 other changes, `mkdir` got no answer until the save's file had crossed.
- **Cause:** the save held its session's low-water mark.
- **Fix:** the mark passes it, and requests name it as set aside: see [waiting for a copy](../332-waiting-for-a-copy.md).
- **Test:** `TestY34AChangeThatWaitsHoldsUpNoOther`, `TestY34AChangeThatIsSetAsideHappensExactlyOnce`.
- **Cost:** a new field in requests, and in the mark's key.
