# S5: clients ignored a store's word that its disk hangs

- **Found by** the review of 0f0cbb5.
- **Showed:** saves waited without end on a store whose writes hung, beside two sound ones, for as long as the same client went on reading from it.
- **Cause:** the client looked for `Damaged` in the answer to a ping, and the store had come to say `Unreachable`. Each read that it answered reset the count of silence.
- **Fix:** a store is given up when it says so itself (`transport.FromHandler`), and again every 1.5 s while it does. In between it can still be read, and a read goes on from its last byte.
- **Test:** `TestS5ASavePassesOverAHungDiskThatTheClientGoesOnReadingFrom`.
- **Cost:** none known.
