# X1403. A frozen client held others off for a second for each of its changes

- **Found by** a tester of [X1141](X1141-dot-dot-from-a-working-directory.md)'s fix, which widened it.
- **Showed:** a gateway froze with 8 moves out of one directory on their way. Saves below that directory waited 4 s, not 1 s. Nothing failed.
- **Cause:** each move, when its turn came, held others off for a new second.
- **Fix:** once a client has let a second pass without the echo that was asked for, its other changes hold nobody off until it answers. They still wait for the echo.
- **Test:** `TestX1403...` in `meta/primary`. The tester's case now waits 1.03 s.
- **Cost:** none that is known. By reading, a change whose turn comes within the first second can still make the wait up to 2 s.
