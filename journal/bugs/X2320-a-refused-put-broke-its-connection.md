# X2320. A refused `PUT` broke its connection

- **Found by** the audit. A client of HTTP/1 that sends all before it listens, as Python's does, got a broken connection in place of 412 or 503. Nothing was lost, but the client could not know that.
- **Cause:** the gateway answered without reading the body, and `net/http` closes a connection that has over 256 KiB unread.
- **Fix:** the gateway sends the whole answer at once, and then discards the body for up to 15 s, the S3 gateway's limit. Discarding first would keep a client that does listen waiting.
- **Test:** `testRefusalsAreHeard`, in `TestGateway`.
