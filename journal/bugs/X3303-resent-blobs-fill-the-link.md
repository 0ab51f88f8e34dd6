# X3303. A client kept a narrow link full by sending one blob again and again

- **Found by** the whole-grid simulation, on seed 179950026771859 at bcf3ec26.
- **Showed:** at 2 Mbit/s, with its own site dropped, a client sent 600 KB across every 2 s. The link's queue grew to 21 s, the site could not rejoin, and its calls hung for over a minute.
- **Cause:** the store's answers waited behind those bytes. It was given up after 1.5 s, and the next store was sent them all.
- **Fix:** after a store has fallen silent, the next must answer a ping before it is sent the blob. In that seed the queue then stayed under 4 s.
- **Test:** `TestX3303ABlobIsNotSentAgainIntoSilence` in `client/storeclient`.
- **Cost:** one round trip for a save whose store has hung.
