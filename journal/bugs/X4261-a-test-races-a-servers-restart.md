# X4261. A test races a server's restart against the readers' wait

- **Found by:** running the tests that use the real clock on four starved cores, with `fsync` held up for 0.3 to 2.5 s now and then. It has not failed in CI.
- **Showed:** in `TestFlaggedReadsDoNotGoBackwardsWhileTheBetterServerRestarts` a new client got a flagged `ENOENT`. The server took 4.6 s from its kill to rejoining.
- **Cause:** the test. Readers wait 4 s for the better server, and then must settle for its neighbour ([009](../009-stale-reads.md)). The test spent 1.5 s of that asleep, and assumed that a start takes less than the rest.
- **Fix:** a trial is repeated on a new grid only if that flagged `ENOENT` came after 4 s, and the server was away for longer than that. Any other wrong answer fails at once, and so do four such trials.
- **Test:** with the clients' wait taken out, 3 of 3 runs fail, though each restart was late. With it, 10 of 10 passed. Two of those, under the heaviest stalls, needed more than one trial.
  Those runs forgave it from 3 s on, which an [independent check](../442-a-check-of-changed-tests.md) found too early.
