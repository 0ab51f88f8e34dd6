# X60: a large copy that a killed store had not synced was adopted as it was

- **Found by** a developer, while working on related bugs.
- **Seen:** by reading. It passed its proof from the kernel's cache, counted as a copy, and could go with the next power cut.
- **Cause:** replay synced the packs that it took in, but not the large files.
- **Fix:** the file and its folder are synced, and its cached pages dropped, before it is listed.
- **Test:** `TestX60ALargeCopyThatAKilledStoreLeftIsSyncedBeforeItIsListed`.
- **Cost:** two syncs for each large copy when a store's index is rebuilt.
