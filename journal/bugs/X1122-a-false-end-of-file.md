# X1122. A read could find a false end of file, at its own mount's appends

- **Found by** the whole-grid simulation, in a new seed.
- **Showed:** one mount truncated a file to 1,556 bytes, and another emptied it. The first appended 898 bytes, and its read at 266 returned nothing.
- **Cause:** [X1087](X1087-a-follower-read-appends-that-then-moved.md)'s fix saves the appends in a read's range, and ends the file before any that are left. It looked at the range before
  fetching the layout. That moved the vnode to the shorter generation, which brought the appends into the range.
- **Fix:** the range is looked at once its layout is there. So it is for a read that fills pages.
- **Test:** `TestX1122...` in `files`.
- **Cost:** a read that saves appends may first fetch a layout that the save then replaces.
