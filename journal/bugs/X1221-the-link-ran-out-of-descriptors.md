# X1221. The lab's link ran out of descriptors in a large grid

- **Found by** the tracing of [X1220](X1220-no-new-connection-to-a-live-store.md).
- **Showed:** when a site returned to a grid of 32 stores and 20 mounts, `twinfs up` had 5,876 descriptors open. The run of 120 stores and 80 mounts was allowed 20,000, and connections
  for repair grow with the square of the stores. Without descriptors the link closes new connections or leaves them waiting, and said nothing.
- **Cause:** each connection had four timers beside its two sockets.
- **Fix:** connections share at most 256 timers, and the link warns when it cannot accept.
- **Measured** on the smaller grid, with 4,000 descriptors allowed: the site caught up in 102 s before, and in 6 s after, with 2,241 open.
- **Test:** `TestX1221...` in `lab/link`.
- **Not run:** the 205 nodes. They may need over 20,000 descriptors still.
