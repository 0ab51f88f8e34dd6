# X525: `DeleteObjects` took an empty ETag for no condition

- **Found by** a tester of the clients.
- **Cause:** only conditions in headers were checked for being empty.
- **Fix:** that key is refused.
- **Test:** `TestX525AnEmptyETagDeletesNothing`.
- **Cost:** none.
