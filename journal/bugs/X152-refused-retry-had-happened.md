# X152: a change that happened is reported as refused

- **Found by** a tester of the first fixes.
- **Showed:** a change was made, its answer was lost, and its credential was revoked or its user unmapped before the retry. The caller got `EACCES`.
- **Cause:** a server admits the credential before it looks for the change's outcome.
- **Fix:** the client reports such a change as of unknown outcome. The server still tells a revoked credential nothing.
- **Test:** `TestX152ARetryThatIsRefusedForItsCredentialMayHaveHappened`.
- **Cost:** a change that was in flight at a break, and would have been refused as unauthorized anyway, is reported as unknown too.
