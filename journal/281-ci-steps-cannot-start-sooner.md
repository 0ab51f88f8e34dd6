# 281. CI's steps cannot start sooner

*2027-01-08.* `.ci/run` takes 2,000 to 2,300 s, and the goal is 900. For its first 200 s it mostly compiles.

**Tried:** running `go test ./...` and both simulations from the start, beside the builds for fuzzing, packages and the race detector.
Other work shared the machine, and the load reached 725. A checkpoint took 11 s, and over ten tests failed, most because their grids did not start in a minute. The run cannot say whose load did that, but the gain was at most 200 s, so it was undone.

**Kept:** the bugs' test programs are built side by side, and the tests of leases, one of which takes 189 s, start first.

**Less overlap, in the end.** Alone on the machine, a run still reached a load of 415. The simulation of grids and the second checker had grown, and ran on into the long tests.
The checker's comparison with a local disk then failed for confirming too few changes in a minute. So the checker now ends before the simulation of grids, and that before the long tests.

**The crowds run apart.** `TestO14OneFailover...` gives each server a quarter of a processor, and says that it needs eight cores. Beside 13 or 19 other tests it failed twice, with further failovers.
Four at a time on an idle machine, ae45c435 and 5784bb3e each passed twice. Ten at a time at a load of 211, both always failed, mostly for having no primary even before the kill.
So a server that is starved enough still loses its lease, and these few runs cannot say whether the margin has shrunk. The crowds' tests now get their eight cores each.
