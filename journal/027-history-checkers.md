# 27. Checking histories: one table of faults, one client adapter, two checkers

*2027-01-04.*

## Judging what clients saw (2027-01-04)

### The problem
The promises are about what programs see, so the check may use nothing else. A history has hundreds of
thousands of calls, some with unknown outcomes, and answers flagged as stale, which are allowed to be old.

### Options (reasoned, not measured)
1. **One model of the whole file system, for the linearizability checker porcupine.** It covers any order of
   any calls, but the search grows with every call whose outcome is unknown, and a failure names nothing.
2. **Plain rules only,** such as "no read is older than a save that ended before it". They name the two
   calls at fault, but miss a pair of readers who go back in time during one save.
3. **Both, for each name by itself.** Chosen. The rules run first, and the search only if they pass.
   Contended files change their names every 8 s, which keeps each search short, and lets clients on different
   machines meet without talking.

A flagged answer is not simply excused. Each fault starts from a healthy grid, so even a flagged answer
must have all that was confirmed before it. The same rule judges the reading of each site alone.

Faults come one at a time, each with a list of the errors that it excuses. Overlapping them at random finds
more strange states, but then every error is excused. So one fault, `storm`, does that, and the rest are
strict.

### Wrong guesses
- An errno has no flag, so the check asks a directory whether the mount is stale. It first asked the file's
  own directory, and took any failure for "stale". Losing a whole directory thus passed. The test that
  removes one on purpose caught that.
- We expected the finds to be in failover. The first needed no fault at all: two programs made one name with
  `O_TRUNC`, and the maker, with nothing to truncate, closed last and left the other's tail. A local disk
  does the same. Always truncating would lose the ranges that other ranks of a job had saved meanwhile, so
  the maker's first save truncates only if another save has replaced the file whole.
- We let a call with an unknown outcome take effect at any later time, as linearizability does, and so [missed a real loss](062-request-deadlines.md).
  Now it must come before any change that begins after its error. That alone would have found little, since the load had moved on to other
  names by then. So a client at the other site now changes each such name again.

## One table of faults, one client adapter, two checkers (2027-01-05)

**Problem.** Each audit had written its own checker, so as not to share a blind spot, and with it its own faults and its own way to a
client. There were five tables of faults, three adapters and four judges. A fault that found a bug under one load was never tried under the
others, and none could run in a simulation. When a truncation became a change of its own, one judge was updated and three were left wrong.

**Options** (reasoned).

- *One checker.* The least code. But [the worst loss so far](064-what-random-faults-missed.md) hid in what a judge allowed.
- *Two checkers that share nothing.* Then there are still two tables, and each fault is met by one load only.
- **Two checkers that share the faults and the adapter, and no code that judges.** Chosen; `test/layout` holds them to it. What they
  share is each fault's allowance, so an allowance that is too wide is a blind spot of both. It is one column of one table, and can be read at a glance.

The two differ in method. `internal/testing/check` lets calls race, records them, and searches for an order. `test/oracle` gives each
name one author at a time, keeps the set of states that it may be in, and judges each answer at once.

A fault tells its workload what it allows as that changes, and lets it *hold* a settled state for as long as it likes. That is all that the
oracle needed to count 2,000 changes in an outage, and the benchmark of pauses to wait for its probes. The exact simulation of the cores keeps
its own stories, since it has no processes or clients to strike.

### Where the faults went

| was | row in `internal/testing/faults` |
|---|---|
| `twinfs check` | the same names, steps and draws |
| outside: site-is-lost, all-die-and-one-site-returns, site-is-rolled-back, site-is-cut-off, nodes-fail | `site-wiped`, `one-site-returns`, `site-rolls-back`, `site-cut-off`, `nodes-wiped` |
| outside: clients-fail | `mount-hangs`, then `clients-die` |
| outside: link-is-cut-one-way, stale-site-returns, site-hangs, and the kills beside a local disk | the rows that `twinfs check` had for them |
| relay's sixteen | the sixteen `timed-` rows |
| the benchmark's twelve | eight rows, with a given victim; `witness-dies` is new |

The operator's procedures stay in `test/oracle`, since they test the runbook's commands.

### Where the checks went

| check | was in | is in |
|---|---|---|
| a read is one whole save, or what rule 12 lets a mount leave | all four | check: `identifyLayers`, `explainsTails`, `partial`; oracle: `leftBy`, `outcomes`, `model` |
| an unflagged answer is current | all four | check: `fresh`, `linearizable`; oracle: `expect`, `model.observe` |
| nothing is read that nobody saved; a refused change changes nothing | all four | check: `file`, `logRead`, `register`; oracle: `leftBy`, `runner.attempt` |
| only the errors that the fault allows | all four | check: `excusesError`; oracle: `explained` |
| a change with an unknown outcome undoes no later one; a killed client has 5 s | check, relay, apart | check: `orderedBy`; oracle: `model.doubt`, `lastWords` |
| a flagged answer has all from before the fault | check, apart | check: `horizon` |
| ... and all that an unflagged read had seen | apart | check: `withObserved` (new there) |
| no flag with a lease holder in reach | outside, apart | oracle: `look`; check: `excusesFlag` (new there) |
| one site writes in a cut, and none when no change can be safe | check, outside, apart | check: `window`; oracle: `period.refusing` |
| marks name both sites, or the one that is left | check, outside, apart | check: `call`, `window`; oracle: `period.mark` |
| each site alone has all that was confirmed | check, outside, apart | check: `readEachSiteAlone`, `Audit`; oracle: `readBack` |
| the grid and its clients recover; no needless failover | check, outside, relay | faults: `Mend`, `AwaitClients`, `noFailover` |
| no call hangs | check | check: `call`; oracle: `judgeDuration` (new there) |
| names are made and removed exactly once; `O_EXCL` has one winner | check, outside, relay | check: `linearizable`; oracle: `race`, `handOver`, `model` |
| appends land once, whole and in order | check, relay | check: `log`; oracle: `write`, `appendTwice` |
| a lock has one holder | check | check: `counter` |
| two writers never win with one ETag | apart | check: `countByETag` (new there) and `counter` |
| a save that its recorder did not outlive may happen | apart | check: `Recorder.Eager` (new there) |
| gateways, `Put` and files of 32 MiB, on separate machines | apart | check: `put.go`, `check record --gateway` (new there) |
| each fault's longest calls | outside, apart | oracle: `report`; check: `judge --pauses` (new there) |
| no lease leads through a shut or moved directory | check, outside, relay | check: gates, `swapIn`; oracle: `closeOff`, `moveDirectory`, `exchange`, `renew` |
| modes, attributes and listings are current; a failed save stays failed | relay | oracle: `describe`, `list`, `leftOpen` |
| the status counts single-site files, and calls no wiped disk safe | outside | oracle: `expectSingleSiteFiles`, `marks_test.go` |
| mappings, quotas and the trash; rights and every change as on a local disk; the runbook | outside | oracle: `features_test.go`, `rights_test.go`, `local_disk_test.go`, `operator_test.go` |
| `fsck` finds nothing | check, outside | check: `Fsck`; oracle: the same tests as before |

One thing is lost: a record from separate machines could be given to two judges, and now has one.

### What was wrong in the old ones

- The judge of `twinfs check` took an absent file for an empty one, so once an overwrite could show an empty file, it could show none.
- It excused no refusal for a record that was made without `--site`, whose empty site equalled that of "no site is spared".
- The outside checks wanted 2,000 changes in a minute, which is a goal of speed, and failed once at a load average of 200. That was not quite reproduced: with a whole grid on one
  processor, 2,000 changes took up to 40 s. The limit was dropped, and then [put back](089-audit-of-disks-and-limits.md), since nothing else notices a grid
  that crawls. No call may take a minute either.

### What the checks found meanwhile

- A store through a mapping that changed no byte [left the file's time alone](072-mapped-pages.md).
- `setxattr` on a directory that its caller could write, but neither list nor search, was refused by the mount's guard against watchers.
- After a restore, the primary waited ten minutes for the backup's sessions before it freed anything, so `twinfs status` went on counting lost
  files that had been removed. A restore now ends those sessions.
- With a mount dead for eight seconds, its failed `chmod`s were too many unknowns for the search. A call that begins when its client is known to be
  dead now counts as refused, which is stricter as well as cheaper.
