# X20. Weakening a lock succeeded though what was written under it had been dropped

- **Found by** a developer, while working on related bugs.
- **Showed:** Found by reading: exclusive lock, mapped stores that cannot be saved, shared lock = 0. An unlock likewise ignored what other descriptors had lost.
- **Cause:** The mount dropped the error unless the call was an unlock, and the engine looked only at the locking handle.
- **Fix:** An unlock or downgrade of an exclusive lock reports any loss of the file's since the lock was taken.
- **Test:** `TestX20ADowngradeFailsIfWhatItPublishesWasDropped`.
- **Cost:** None.
