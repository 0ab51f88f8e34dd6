# X2042: news from a server that could not hear a client counted as an answer

- **Found by** the simulation, in one-way cuts from a centre.
- **Showed:** a read waited 5.5 s, and a save 17 s before it failed for its lost locks.
- **Cause:** any batch made a suspected server live again, even word of a commit or a recall. It was then sent more reads, and no detour began.
- **Fix:** only an answer or an availability does. A server that still has a request in hand sends the latter, and so is believed until it has answered that.
- **Tests:** `TestX2042...`, and the faults `centre-path-cut` and `centre-loses-primary`.
