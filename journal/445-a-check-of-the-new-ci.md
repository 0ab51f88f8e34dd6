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

## A second check: 18e2bee4, 50d54d62 and b4f79618
Again by a model that had not written them, through build overlays, on four shared cores. Nothing was fixed.

**The `EBUSY` in `TestX4401...` was the test's fault.** The bytes that the relay still had to carry after the set-up were counted. Four changes are 17 kB.
Without the new sync, seven runs of ten left that, and three left 21, 25 and 46 kB. None left a minute's worth, so the warm-up was slowed to 1 MiB/s, which the mount outruns.
The waiter then got `EBUSY` after 60 s, and all four changes arrived once the path was mended. The path carried 102 kB, with that minute's other traffic. With the sync, the waiter saw all four after 19 s.
A mount may always answer 96 KiB, which takes 96 s on this path. So it kept its bound and its promise, and the refusal is the runbook's.

| test, run once each way | changes | unsent after the set-up | as it is | with its bug |
|---|--:|--:|---|---|
| `TestX4401...` | 4 | 17 kB | passed | failed: 0 of 4, and `EIO` |
| `TestX162AWaiter...` | 20 | 83 kB | passed | failed: 0 of 20, and `EIO` |
| `TestX1780...` | 24 | 99 kB | passed | failed: not drained in a minute |
| `TestX162AHolder...`, `TestX164...` | 40 | 165 kB | passed | not run |

The sizes are from a separate run of the set-up. 18e2bee4 cites X4484, which has no file yet.

**50d54d62 opens no way in, by reading, but adds a passing refusal.** go-oidc reports a caller that gives up as a failed fetch. So until keys have first arrived, such a caller now discards a fetch that succeeds, and spends one of the issuer's ten requests.
After 12 cancelled calls a good token got "out of reach" from a healthy issuer, three times of three, and before the commit never. A second later it was accepted.
By reading, callers that keep hanging up could prolong that, and X4482's "costs no request" does not hold for them. Replacing the set only if the caller's context is live should mend it.

**b4f79618 vouches for nothing new, but forgets that the store drains.** `saves.go` counts an unknown store as one that might take saves.
In a made-up status with one site's stores all draining and unheard, saves went from `wait` to `unknown`, and the advice to undrain or go on alone was gone. That lasts until they are heard or counted as down. The commit has no test.
