# X211: someone who may only write a file sees its checksums

- **Found by** a tester of the first fixes.
- **Seen:** a known limit of 0.1.0. A CRC-32C gives away contents of up to four bytes.
- **Cause:** only inline bytes were taken out of such a caller's layout.
- **Fix:** checksums are too, and the layout is marked as withheld, so that no reader on the same client uses it.
- **Test:** `TestX211WhoeverMayOnlyWriteSeesNoChecksum`.
- **Cost:** such a reader asks for the layout again.
