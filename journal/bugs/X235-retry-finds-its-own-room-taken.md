# X235: a save was refused for the room that its own first attempt took

- **Found by** a tester of the first fixes.
- **Seen:** a site had room for a file once. Its store paused for 4 s as the upload ended, and the save failed with `ENOSPC`. Nothing was confirmed or lost. `TestFullStoreIsPassedOverAndAFullSiteRefuses` had met this on a starved machine.
- **Cause:** the store commits the copy, but its receipt never arrives. The retry needs room for a second copy, and the first stays until it is swept. Or the first attempt has not ended yet, and still holds its room.
- **Fix:** a store that has no room for a client's blob looks for it among this incarnation's last 4,096 copies. It reads that copy through, and if the SHA-256 is that of the new bytes, gives its receipt again. The primary checks that as it would have checked the first, had it come late. While two attempts at a blob overlap, the answer is `OverLimit`, and the client waits.
- **Tests:** `TestX235ARetryIsNotRefusedForTheRoomThatItsFirstAttemptTook`, `TestX235AFullStoreVouchesAgainOnlyForTheSameBytes`, `TestX235ARetryWaitsForAnAttemptThatStillHoldsItsRoom`.
- **Cost:** a refusal for want of room reads up to 4,096 entries of the index. A copy from before the store's restart, or further back, is not found, and takes its room until it is swept.
