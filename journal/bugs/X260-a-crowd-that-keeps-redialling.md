# X260. A crowd that kept redialling left busy servers no time to answer it

- **Found by** CI.
- **Showed:** `TestO15AJobThatStartsOnBusyMetadataServersIsOnlySlow` failed in CI, and in 2 of 7 runs beside other grids: 1 and 442 of 1,000 first reads gave `EIO`. The runs that passed took up to 6 minutes.
- **Cause:** on one processor the handshake limiter's turn was never found taken, so the crowd waited in Go's run queue, for over 5 s. Clients left after 5 s and came back, and the servers worked for those that had left.
  A client could so go 30 s without a word. A starved client also timed out its own dials, or had not yet made them, and took that for a cut.
- **Fix:** a client keeps its place, and is told that it has one. Each turn, and each 16 accepts, first yield the processor. Those who wait get a one-byte *notice* every few seconds (`transport/notice.go`), and time-outs run from the last.
  A server that has said that it is crowded may be silent for 30 s, while TCP's keep-alive vouches for the path; so may one that let the last handshake run out. No work is done for a dialer that has left. The kernel times dials.
  A crowded store is pinged a tenth as often, and may be silent for ten times as long.
- **Tests:** `TestX260...` in `transport`, and the O15 tests.
- **Cost:** notices are new in protocol 5; older dialers are turned away after 3 s, as before. A store that hangs within 30 s of being crowded holds up its clients for 15 s, and not 1.5. A server whose processors are full admits clients more slowly.
- **Failed first:** only yielding. A refusal costs a fifth as much as a handshake, so a thousand clients that are refused every 6 s still fill a twentieth of a processor.
- **Left:** with so little processor the servers still lose the lease for part of the time, and many of the reads are flagged. See [O14](O14-failover-under-a-crowd.md).
