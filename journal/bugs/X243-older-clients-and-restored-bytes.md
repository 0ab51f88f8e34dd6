# X243 (open): X240 remains for release 0.1.0's Go client

- **Showed:** a file is open, a version is restored, the file saves, and another client overwrites the restored bytes. Reads of them are refused. By reading, inline ones may be shown as zeros.
- **Cause:** it came with G6's fix. That client ignores the amended grant of [X240](X240-restored-bytes-stay-hidden.md).
- **Fix:** none is known at the servers, which cannot tell which generation it holds. G6's fix stays, since G6 gave away secrets with no such coincidence. Upgrading the client ends it.
- **Test:** `TestX243AnOlderClientReadsRestoredBytesThatHaveGoneAgain`, marked.
- **Cost:** none.
