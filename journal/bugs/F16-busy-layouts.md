# F16 and O7. The layout of a fragmented file could not be fetched while others saved to it

- **Found by** the review of 0f0cbb5.
- **Showed:** `msync` dropped its stores with `EIO`, and the Go client could not open the file: "the file changes faster than its layout can be fetched".
- **Cause:** Both needed every page of one generation's layout, and servers keep only the newest.
- **Fix:** A merge asks only for its own range, and saves what one reply covers. A private reader that has had to start again asks for the whole layout in one reply (`Open.whole`), up to 6 MiB.
- **Test:** `TestF16OthersSavesFailNoSaveAndNoRead`, `TestO7AFileThatKeepsChangingCanBeOpened`.
- **Cost:** A new field, which a server of release 0.1.0 ignores. A reply to an open can be 6 MiB.
- **Left:** a private reader of over about 300,000 extents still needs a pause in others' saves (X147).
