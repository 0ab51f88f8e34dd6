# X235: a save is refused for the room that its own first attempt took (open)

- **Seen:** a site had room for a file once. Its store paused for 4 s as the upload ended, and the save failed with `ENOSPC`. Nothing was confirmed or lost. `TestFullStoreIsPassedOverAndAFullSiteRefuses` had met this on a starved machine.
- **Cause:** the store commits the copy, but its receipt never arrives. The retry needs room for a second copy, and the first stays until it is swept.
- **Fix:** none was tried. The store could give a receipt for the copy that it has, but must then know that its bytes are the same and that it is not being deleted.
- **Test:** `TestX235ARetryIsNotRefusedForTheRoomThatItsFirstAttemptTook`, expected to fail.
