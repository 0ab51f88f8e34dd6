# X1641. After a site died, a small edit failed and filled the other site

- **Seen:** with stores 77% full, 4 KiB written into a file of 1 GiB gave `EIO`, and left them 93 to 97% full.
- **Cause:** the save needed a second copy of the whole file. Blobs were copied until the room ran out, and those copies stayed. The primary then dropped the reason.
- **Fix:** [164](../164-lost-paths-and-room.md). Room is booked for all of the file first, or the save gets `ENOSPC`. Background repair leaves room for saves.
- **Tests:** `TestX1641...` in `internal/meta/repair`, `internal/store` and `test`.
