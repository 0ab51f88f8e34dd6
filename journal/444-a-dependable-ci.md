# 444. A dependable CI

*2027-01-10.*

## The problem
Four of the last five runs of CI refused their commit, each for different tests, and three releases' worth of fixes did not land. [446](446-seven-tests-that-failed-now-and-then.md) has those seven tests.
Mending them does not mend the gate, which left three things to chance:

- **New seeds.** It drew 60 to 100, and between one in 60 and one in 1,000 has failed. That alone fails a tenth to two thirds of runs, on commits that did not cause the failure.
- **Neighbours.** Up to 28 grids shared 32 cores with builds and simulations, at loads of 100 to 415. A starved node counts as dead. Tests in one process also close, and so save, one another's files when they fork.
- **One disk.** Every grid synced to it, and below 3% free no site catches up.

A run makes about 950 runs of real grids. To pass 19 times in 20, each may fail once in 18,500. The record suggests once in 1,000.

## The decision
Chance is how bugs are found, and a third of the chance failures that got a fix were real bugs. So it is kept, but moved: `.ci/run` judges, `.ci/hunt` searches, and `.ci/check` gives a quick answer for each merge.
The price is that a bug which only a new seed or overload shows can land, and be found later. `.ci/findings` and its test are there so that it is not then ignored.

| question | chosen | the others |
|---|---|---|
| Which tests get a lane? | All 2,700, each in its own process. A process costs about 20 ms. | Only those that keep real time. No tool can tell which they are, and a list would go stale. |
| Who schedules? | A Go program, since lanes differ in width. | `xargs` with 16 lanes of two cores needs a phase for each width, and each phase has a tail. |
| In what order? | Jobs of over 90 s first, and in each group the widest first. A job waits at the head until its cores are free. | Longest first alone leaves up to seven cores idle before each wide job. Letting narrow jobs pass starves the wide ones. Neither was run. |
| Tests of many grids? | Their subtests are jobs, and the test runs whichever are not named. | A lane of eight cores, with four grids at a time, was tried. The table of faults took 571 s, and the harm to files was unfinished then. Subtests that wait three minutes for room go on without it, and starve the rest. |
| Idle cores? | Left idle. Jobs use under half of what they hold. | Simulations at idle priority could fill them, and save a few minutes. But they would share caches and memory with the grids, and that is the old fault. |
| The tests of open bugs? | They join the end of the queue as they name themselves, on one core each, and fill the tail. | A phase of their own took 108 to 150 s. |
| Freezes and slow syncs in `.ci/check`? | No: only busy loops. | A freeze of over a lease is a fault that most tests rightly do not allow for. |

## Where a run's time goes
One whole run, alone on 32 cores of a virtual machine, took **49.4 minutes,** where the old one took 46 and the estimate for lanes was 63. The goal was 45.
Of 4,721 jobs, 4,426 passed and one failed: [X4484](bugs/X4484-a-test-leaves-a-longer-backlog-than-it-means.md), a test that was new that day. The rest were long tests under the race detector, or open bugs'. It was not run whole again.

| phase | minutes |
|---|--:|
| builds, linters and 32 seeds, together | 2.7 |
| the package's grid, and `go test ./...` | 5.2 |
| lanes | 41.5 |

| jobs | how many | core-hours held | used |
|---|--:|--:|--:|
| on two cores | 2,464 | 8.7 | 3.6 |
| mounts, on four | 227 | 2.1 | 0.6 |
| the second checker, the differential test and crowds, on eight | 22 | 4.3 | 2.0 |
| under the race detector | 1,997 | 3.9 | 1.6 |
| the table of faults under it | 11 | 1.8 | 1.4 |
| open bugs | 81 | 0.3 | 0.2 |

Jobs held 96% of the cores' time, so a better order can gain under two minutes. What is left is narrower lanes, since jobs used 42%: four cores for the differential test would save about a minute, and so would one for tests with no clock.
That trades against the margin that lanes are for, and one run is too few to judge it. `go test ./...` waits four of its five minutes for `client/files`, whose tests are not parallel.

After that run, X4484's test and a slip in X4482's fix were mended. The linters, the 32 seeds and the 409 jobs that those touch then passed.

The other two scripts were each run once, on eight cores:

| script | took | outcome |
|---|--:|---|
| `.ci/check`, after X4484's change | 12 minutes | 943 cheap tests, five changed ones ten times each and once starved: all passed. It then counted a quick test as a second, and so used one of its four minutes for them. |
| `.ci/hunt` | 26 minutes, for 15 of starting new work | 42 new seeds, the protocols' seeds, every fuzzer and 350 overloaded jobs: no finding. Building, and waiting for the last long tests, took the rest. |

## What the first runs in lanes found
They ran while builds and simulations kept 24 of the same cores full, at loads of up to 210. So they were a search, and not a gate. Of 4,400 jobs, eleven failed.

| failed | cause |
|---|---|
| harm to a store's files | [X4480](bugs/X4480-a-new-primary-vouches-for-unheard-stores.md), a wrong answer from the status. Fixed. |
| `TestD8...`, under the race detector | [X4482](bugs/X4482-a-failed-fetch-of-keys-fails-the-next-token.md), a race in a library. Fixed. |
| `TestX162AWaiter...` | its old set-up, since replaced |
| `TestX3476...` | [X4481](bugs/X4481-a-stopped-mount-holds-up-an-upgrade.md). Open. |
| the table of faults | [X4483](bugs/X4483-a-starved-site-loses-the-lease-as-the-other-fails.md). Open. An earlier, unfinished run met X3555 too. |
| three grids, in one second | another program sent SIGTERM to process ids that had been reused. The machine has 32,768, and lanes use them up quickly. |
| two simulations of protocols | They stopped after 6 s of work, and their own time limit never fired. A stray SIGSTOP of the same kind is inferred. Both then passed, in 0.9 s. |
| `TestImportsRunDownwards` | the runner was not yet in the architecture's table |

## What the gate no longer sees
[445](445-a-check-of-the-new-ci.md) compared it with the old one. These gaps were then closed: the plan could leave a test out; its split tests had been lost; the tests of mounts had too few cores to poll;
`.ci/check` missed a changed helper; and the search might draw no new faults. These remain:

- **Real disks.** Only the package's grid and two tests on loop devices have one. Faults of disks and power cuts are injected above the file system, so they do not depend on it. The search runs on a real disk.
- **A panic or a race after a test has ended.** Its process has exited by then. `go test ./...` still shows those of short tests.
- **Racing workers' draws** are not seeded, since their order would differ anyway.
- **`go test ./...` still overloads the machine,** as it does for anyone who runs it. It is the step most likely to fail by chance.

**19 passes in 20 is a goal, and not a measurement.** Keep each run's results, and count.
