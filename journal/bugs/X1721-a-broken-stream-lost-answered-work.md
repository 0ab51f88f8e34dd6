# X1721. A broken stream lost answered work at once

- **Cause:** a holder whose programs all wait for its backlog renews no lease, so only its arriving changes keep the recall going. Those stopped counting the moment that its stream ended.
  The waiter was let in at the next tick, however soon the holder connected again.
- **Fix:** the last change counts for its 1.5 s, whatever becomes of the stream.
- **Cost:** a waiter may wait that long after a draining mount has been killed.
- **Test:** `TestX1721...` in `internal/meta/leases`.
