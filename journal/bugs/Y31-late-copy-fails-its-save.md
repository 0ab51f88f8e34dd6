# Y31. A save failed because its copy succeeded on the fifth try

- **Found by** independent testing of saves across outages.
- **Showed:** `EIO`, with "new ones do not count", for files that had crossed.
- **Cause:** every try counted as a failure, and the last was not followed by a look.
- **Fix:** look before giving up: see [waiting for a copy](../332-waiting-for-a-copy.md).
- **Test:** `TestY31ACopyThatSucceedsLateIsNoFailure`.
