# X1366. A WebDAV COPY between two names of one file got 500

- **Found by** a tester of the clients.
- **Showed.** Nothing was changed, but a client would try again.
- **Cause.** The copy's refusal had no status.
- **Fix.** It gets 403, as a MOVE does.
- **Test.** `TestX1366...` in `test/access`.
- **Cost.** None.
