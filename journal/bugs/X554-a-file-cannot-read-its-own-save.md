# X554: a Go `File` could not read what it had saved, once another had saved

- **Found by** a tester of the clients.
- **Showed:** `ESTALE`, in a file of over 64 pieces, after `Sync` or `Truncate`.
- **Cause:** a save's reply has only the start of the layout, and servers keep only the newest.
- **Fix:** the rest is fetched at once, as after an open.
- **Test:** `TestX554AFileReadsWhatItSavedAfterAnotherSave`.
- **Cost:** each such `Sync` of a file that is open for reading too fetches its whole layout. `Truncate` may then move on to a newer generation, as `Sync` does.
