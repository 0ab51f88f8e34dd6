# 210. A change's rules as a pure function of a snapshot

**Problem.** The rules could run nowhere but in the sequencer. They called the table of leases in mid-run, from ten places. They rewrote keys that all of a user's saves share:
quotas (`q`), the directory's counts (`t`), the session's low-water mark and outcomes (`f`, `o`), and the catalog's totals (`N`). And a job's wait was spread over several booleans.

**Claims.** The rules now assume that no lease is in their way, and list what they need. `Proposal.Make` puts that to the table, in the old order.
- A claim on others' range leases is made even if the rules then failed, since the holder's save may cure the failure.
- Whether a directory may be leased is an input. The first run is offered none, and says which it wants. If the table agrees, the rules run again. That is once for each hold or delegation.
- The refusal of a change that has waited too long is an input too, so that the rules store a retry's outcome as before.

**Differences.** Options, by reasoning:

| | |
|---|---|
| Subtract the old value from the new, by the key's first byte | Knows each format twice, and cannot judge a quota's limit, a grace time or a reserved name |
| Return typed sums, and apply them after the rules | A rule could not see its own count, as a hold and a rename must; errors would change their order |
| **Wrap each update in a function, which can be run again alone** | Chosen. In turn it is a plain call, so nothing changes. If the rest of the rule looks at such a key, the key counts as read |

A file's first save also names its record and its place in the destaging queue. `catalog`'s `saving.finish` puts those right in one more difference.

**Checked** by `TestARunAheadThatStandsIsTheRunInTurn`: 7,200 random changes, each run up to 11 records early, must write and answer byte for byte as in turn, or be given up.

**The guard.** `TestWhatASaveCostsThePrimary` steps a real sequencer and database through 256 saves in flight, with no other goroutine at work, and bounds keys, bytes, records, replies and allocations.
Allocations go unchecked under the race detector, which empties each `sync.Pool` at random. Destaging, the followers and the mount are not counted.
