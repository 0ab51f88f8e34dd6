# X2173. A read waited up to two minutes for a store that it was cut from

- **Found by** the whole-grid simulation: seed 179943942833852 at d17e56c4. A read took 96 s, where 60 count as hung.
- **Cause:** one copy's store was down, and the path from the other's to the client was cut. That store was listed as up, so it looked [jammed](X1220-no-new-connection-to-a-live-store.md).
- **Fix:** a read waits 30 s for a jammed store, and its waits for the two copies run together. With 45 s, one after the other, it still took 66; with 35 s, 54. An upload, which any store can take, still waits two minutes. So does a read, if the store has lately said that it is crowded or kept a handshake waiting.
- **Test:** a part of `TestX1451...` in `storeclient`.
- **Cost:** if a true jam keeps a client from both copies for over 40 s, its read gives `EIO`, where it might have succeeded.
