# X2301. The gateway's 401 had no challenge

- **Found by** reading, beside [X2320](X2320-a-refused-put-broke-its-connection.md). Release 0.2.0 has the same code.
- **Showed:** no `WWW-Authenticate` header, which a client needs if it sends its password only when asked.
- **Cause:** the header was added after the answer had been written.
- **Fix:** it is added first.
- **Test:** `testRefusalsAreHeard`, in `TestGateway`.
