# 445. A check of the new CI

*2027-01-10.* The commits from 581bf2df to 233315f5 were read by a model that had not written them. Nothing was fixed, and no script was run whole.
No new loss, wrong answer or hang was found. Every test of the old gate is still run, but some on a smaller machine.

## The tests
Each bug was put back through a build overlay, and its test run once on shared cores.

| test | as it is | with the bug |
|---|---|---|
| `TestX162AWaiter...`, with a recall that lapses after a minute | passed | failed: 0 of 20 changes, and `EIO` |
| `TestX4401...`, `TestX4402...`, `TestX4480...` | passed | each failed |
| `TestX4400AnEarlier...`, `TestX4403...` | not run | each failed |

X162's replacement is as strict. The fixed seeds change no assertion and no amount of work.

## What the gate no longer does
- **Most long tests meet a mount that does not poll.** `mount.go` allows polling from four cores, and a lane has two. Wider lanes, the race detector's and `go test ./...` still have it.
- **No grid has a real disk,** but for two tests of loop devices. Even `go test ./...` is in memory, where a sync or an eviction from the cache does nothing. The differential test now compares mounts with tmpfs.
- **What a test leaves running is not watched.** A goroutine that panicked 200 ms after its test failed `go test`, and passed the runner. So would a late race. Only the short tests, without the detector, still share a process.
- **New faults are drawn less often.** `TestRandomFaults`, the second checker and the rollback drew new ones in every run. The search reaches them only if its shuffle does, within ten minutes.
- **Small things.** `go build -race ./...` is gone, and a bug's test may hang for 25 minutes, not 18. If `unshare` is refused, every open bug "still fails", where the step used to fail.

## The runner
In a small module it rightly failed a skip, a subtest's skip, a failed parallel subtest and an early `os.Exit(0)`. By reading, so it does a hang, and a split-off subtest that does not exist.

- A line `long 0` in `.ci/lanes` drops a failing test without a word, and no test reads the real file. It has no such line now.
- `-changed` sees only the text of a test's own function. With a helper broken, it ran nothing, and passed. Scripts in `testdata` are missed too.
- `.ci/lanes` has no `split` line, though `.ci/times` names 25 subtests. So the table's ten grids queue for one slot, and any that has waited three minutes joins another on two cores.

No bug was found in the three scripts. The search's `findings` was tried on made-up output. CONTRIBUTING.md still says `RUNMINUTES`, and `go.mod` keeps `gotestsum`, which nothing runs.

## The product
These were only read, also for what 0.3.0 would make of them. No format changes, and an old index's count is merely too high.
X4480 leaves one case: `status/report.go` makes only a store that is up unknown, so an unheard one that is draining still shows as draining.
