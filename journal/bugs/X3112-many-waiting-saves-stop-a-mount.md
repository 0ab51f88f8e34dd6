# X3112. More than 512 waiting saves stop a busy mount

- **Found by:** a review of the fixes to confirmations.
- **Showed:** with 513 slow changes, others stall as in Y34.
- **Cause:** a request names at most `wire.MaxSetAside` changes, and the next holds the low-water mark.
- **Fix:** open. A higher limit would only move it.
- **Test:** `TestX3112ManyChangesThatWaitHoldUpNoOther`, which is expected to fail.
