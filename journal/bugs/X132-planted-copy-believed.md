# X132: a planted copy was believed if no sound one answered

- **Found by** a tester of the first fixes.
- **Seen:** a file's writer, with a modified client, left other bytes with the blob's name, size and CRC on a third store. One real copy was lost while the other's store was down. The planted one was taken back, and counted from then on.
- **Cause:** the catalog did not record the digest (see K7), so there was nothing to compare it with.
- **Fix:** a save, or the destaging of inline bytes, records the blob's SHA-256 (`catalog/pedigree.go`). A copy that is taken back, or made by repair, must have it. Until that is shown, readers are not told of the copy, unless it is one that counted before its store was given up.
- **Tests:** `TestX132...` in `meta/repair`.
- **Cost:** a further key of 60 bytes for each blob on the stores, and the primary hashes what it destages. Any other copy that is taken back cannot be read until repair has read it through, or copied it off a read-only disk.
- **Beside 0.1.0:** it ignores the key, and leaves it behind if it deletes the blob. What it saved or destaged has no digest, and is compared with a sound copy as before.
