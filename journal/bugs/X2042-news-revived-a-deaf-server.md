# X2042: news from a server that could not hear a client counted as an answer

- **Found by** the simulation, in one-way cuts from a centre.
- **Showed:** a read waited 5.5 s, and a save 17 s before it failed for its lost locks.
- **Cause:** any batch made a suspected server live again, even word of a commit or a recall. It was then sent more reads, and no detour began.
- **Fix:** only an answer or an availability does. A server that still has a request in hand sends the latter, and so is believed until it has answered that.
- **Tests:** `TestX2042...`, and the faults `centre-path-cut` and `centre-loses-primary`.
- **Left:** because of that, `centre-loses-primary` exceeded its 5 s in 4 of 40 seeds, with 5.9 to 6.6 s, all in one-way cuts. It is kept unchanged, and runs only when named; seeds draw `primary-cut-from-centre`, which cuts both ways.
  A keep-alive would have to differ from a ping's answer, without making a narrow path look dead.
