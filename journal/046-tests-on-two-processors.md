# 46. Tests on two processors

*2027-01-04.*

`go test ./...` should end within five minutes on two processors, from an empty build cache. It took 6 min 58 s.
All figures here are from `taskset` on a machine that was busy with other work, so they err on the slow side.

We guessed that idle grids were the cost. They are not: one takes about a processor-second to start, and a fifth of
a processor after that. Compiling, linking and vetting took 390 processor-seconds, 45 of them for the C in Pebble's
zstd, which is built only where there is a C compiler. So the tests get what little is left.

- The `client` package's test runs first and builds `twinfs`, while `go test` is compiling the same packages. It
  took 78 s. It now imports the servers, so they are compiled before it starts: 15 s.
- Grids mostly wait, and `go test` ran two at a time. `gridtest` now allows at least four.
- Variants of a whole-grid test run only with `TWINFS_TEST_LONG=1`. The race detector no longer sees those.

That gave 4 min 38 s, or 4 min 12 s without a C compiler. The tests themselves use about 175 processor-seconds.

Timing the tests also found a fault. Now and then a one-second test took nine, because a stopping server waited for
a peer that had fallen silent in its handshake.
