# X1451. The wait for a store behind a jam began again every minute

- **Found by** a tester of [X1220](X1220-no-new-connection-to-a-live-store.md)'s fix, which brought it.
- **Showed:** with every new connection to the stores closed, a save was still waiting after 200 s, where two minutes were meant.
- **Cause:** no upload uses a failing peer, so it was forgotten as idle, and the start of the wait with it.
- **Fix:** a peer that is waited for is not idle. That save now fails after 135 s, and succeeds if the jam ends at 100.
- **Cost:** none. A store that still answers on an old connection is alive, and is waited for as a slow one is, for up to ten minutes.
- **Test:** `TestX1451...` in `storeclient`.
