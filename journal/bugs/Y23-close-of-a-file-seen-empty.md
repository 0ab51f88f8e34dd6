# Y23. A close vouched for a file that it took for empty

- **Found by** independent testing of saves across outages.
- **Showed:** another machine had written the file in an outage. The `close` succeeded on a two-site grid, with the file at one.
- **Cause:** no server was asked if the last answer, of any age, showed no bytes.
- **Fix:** that answer serves for one second, as a confirmation does.
- **Test:** `TestY23ACloseVouchesForAFileThatItLastSawEmpty`.
- **Cost:** a round trip to close an empty file that has been open for writing for longer.
