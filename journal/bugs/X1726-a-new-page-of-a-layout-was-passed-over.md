# X1726. A newly fetched page of a layout was passed over

- **Seen:** a Go reader had opened an unchanged file of many extents under a server of 0.2.0. After the retirement and its grant's renewal, every read failed with "not authorized".
- **Cause:** a read that fails at a piece fetches the layout from that piece on. The older page that covered the piece kept its end, so a read that began earlier in it never came to the new page, and failed four times.
  By the code, the same held in 0.2.0 for a pinned reader whose copies had all moved.
- **Fix:** pages no longer overlap.
- **Left:** the same run confirmed that such a reader is refused if the file has been overwritten meanwhile, since no server gives passes for a replaced generation. It gets an error, and no wrong bytes.
  To let it renew the weaker grant would let a modified client keep that for good. The runbook's order, servers first, avoids it.
- **Test:** `TestX1726...` in `internal/client/files`.
