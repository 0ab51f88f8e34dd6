# X1442. Beside constant PUTs, a withdrawal got 404 while its link went on working

- **Found by** a tester of [X1303](X1303-withdrawal-lost-beside-a-put.md)'s fix: 5 times in 24 in one run with two uploaders.
- **Cause:** after 32 tries the client passed on "the file no longer exists", which a caller can take for "no such link".
- **Fix:** if the name still exists, the error is `ErrChanged` (412), and says to try again. The tester wrote it.
- **Test:** `TestX1442...` in `client`.
- **Cost:** one look-up when it gives up. It still gives up.
