# X904. A compacted file that was overwritten in 250 places could not be read or written

- **Found by** a tester of the clients. It came with G6's fix.
- **Showed:** `EIO` at every read, for good, and at the `close` of a descriptor that could both read and write.
- **Cause:** a grant's hidden ranges were bounded in number, and a compacted blob has a long name. So the grant passed the 4 KiB that a store allows for a request.
- **Fix:** the ranges are written as differences, which takes a third of the room, and are bounded at 3 KiB. Raising the stores' limit would have left those of release 0.1.0 refusing.
- **Cost:** fewer than 256 ranges are hidden if they are in many unrelated blobs ([X210](X210-too-many-gaps-to-hide.md)).
- **Test:** `TestX904...` in `store`.
