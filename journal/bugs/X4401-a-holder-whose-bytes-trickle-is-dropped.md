# X4401. A holder whose bytes trickle in is dropped

- **Found by:** an attempt to give [X162](X162-a-very-long-backlog-is-lost.md)'s test a slower path.
- **Showed:** a mount had written four long links behind, on a path of 1 KiB/s. Another machine listed the directory, and saw none. The first mount's `fsync` gave `EIO`.
- **First guess, wrong:** that only a whole change counts as progress. Bytes have counted since [X1780](X1780-a-backlog-stalls-on-a-collapsed-path.md).
- **Cause:** they counted only if one read brought 1 KiB, which was meant to leave out probes. A path that delivers smaller pieces never does that.
- **Fix:** a read of any size also counts if it is only part of a TLS record. A probe comes whole.

| bytes that the path delivers at once | changes kept, of four: before | after |
|--:|--:|--:|
| 256 | 0 | 4 |
| 536 | 0 | 4 |
| 1,200 | 4 | 4 |
| 8,192 | 1 | 0 |

- **What is left:** the last row's path is silent for 4 s or more at a time. After 1.5 s that cannot be told from a cut, and [the limits](../../docs/limits.md) say what a cut loses.
  By reading, gRPC also closes a connection on which no whole frame arrives for 55 s, which can be so below 300 bytes a second.
- **The bounds are unchanged,** since a modified client could already send a small change each second. The waiter for a directory [gets `EBUSY` after a minute](../144-the-waiter-pays.md), and a holder of written bytes loses them then.
- **Test:** `TestX4401...` in `test`, which is the first row.
