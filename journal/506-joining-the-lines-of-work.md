# 506. Joining the lines of work

*2027-01-10.*

## The problem
0.4.0 had failed CI once more, in one job of 4,427 ([X4530](bugs/X4530-the-local-disk-was-a-tmpfs.md)). [Six series](500-six-series-that-wait.md) waited behind it, and the machine has room for about one whole run of CI between submissions.

| option | verdict |
|---|---|
| submit 0.4.0 alone again | The likeliest to pass, but all the bold work would then meet CI twice at most |
| merge the six series, and keep newer work on a branch | This was the fallback. Its `long` jobs were all run, on eight cores, in 80 minutes |
| **merge everything, and give that the whole run** | Chosen, once that run had shown only three faults, each with a plain cause |

0.4.0 is the commit that mends X4530.

## What joining broke
| what | found by |
|---|---|
| a hand merge dropped the timing of large uploads (X4540) | a second reader; no test saw it |
| callbacks by name cost each save three allocations | the test of a save's costs |
| mending a fault asked 0.4.0's lab to undo slowness | the test of a grid in mid-upgrade |
| a new field of receipts was not sealed | the test that seals cover every field |
| reading ahead fetched a small file twice | `TestMounts`, in the whole run |
| nothing, but `promote` raced with servers that had just started ([X4532](bugs/X4532-a-promotion-misses-a-running-witness.md)) | a test of upgrades, in the whole run |
| three tests were out of date, and one ranged over a map | their own failures |

Tests that enumerate, such as every field, every method or every cost, paid best. `.ci/check` was run for no step, since each line of work had four cores; each ran seeds, lint and its own tests instead.

The hunt ran on the six series: eight new seeds of whole grids, the protocols' seeds, the fuzzers, and 130 overloaded jobs. It found [X4531](bugs/X4531-a-grid-that-is-starved-throughout-loses-its-lease.md).
It took 57 minutes on eight shared cores, of which 22 went to the fuzzers. Trimming Go's build cache by age broke three builds that were under way.

## What nobody but its author has tried to break
Entries [570](570-breaking-bytes-and-slow-machines.md) to [573](573-breaking-second-walks-and-lock-queues.md) cover the rest. They found no loss, and 14 other faults, all fixed. These came later, and are in order of risk:

| mechanism | where to press |
|---|---|
| [caches that outlive a failover](511-caches-outlive-a-failover.md) | `leases/trail.go` and `cache/suspend.go`, after switchovers, forced promotions and old disks |
| [spooling behind the writer](533-spooling-behind-the-writer.md) | `unsaved/spill.go`, with a full or failing spool |
| [copies within the grid](534-copies-within-the-grid.md) | references in uploads, dead bytes, and the kernel's size; the simulated kernel lacks `copy_file_range` |
| [lanes without gRPC](531-lanes-leave-grpc.md), [the tree hash](532-a-tree-hash.md) | the framing's limits; kinds of digest across the gate, which change stored pedigrees |
| [relays](561-a-data-set-at-the-centre.md) and [containers](562-commands-in-a-container.md) | two new doors: forwarding for users and guests, and the mount's way back to a command. Neither has run beside 0.4.0 |
| [the day of last reading](551-the-day-of-last-reading.md) | the primary writes it with no recall; a salvage may list files that were only read |
| [repeated uploads](510-repeating-late-work.md) | the pairing of receipts by try |
| [`inline_middling`](522-middling-saves-inline.md) | retries and narrow paths; it is off by default |

Changed tests that nobody else has checked: `killedMount` holds `ForkLock`; the relay's refusal is of an unmapped user; the commands' refusal for want of a credential uses `cat`; three tests of blocks, reads and digests count anew;
`saveplan` expects attributes with the save; and the discard in mid-upgrade now succeeds.

## Slower, and not explained
- A stream with packets of 1,500 bytes is written at 272 MB/s, after 312. A tuned read of 27 MB takes 65 ms, after 57.
- A relay's first fetch costs 2.3 to 3.1 s a GB, after 1.8 to 2.1.
- Beside one user's hundred large writes, her slowest small save took twice as long as on 0.4.0.
- Records written by many mounts to one file had a p99 of 180 ms, after 25, on fewer cores. That was [X4840](bugs/X4840-a-guess-takes-another-mounts-range.md).
- After one stall of 378 ms, admission stayed narrow for the 16 s that were left of a run.
- [At full size](505-where-the-time-goes-in-mid-round.md), reads beside a slow store have a p99 of 3.2 s, and a starved primary stayed for 30 s.

## Two notes on open bugs
With protocol 6's rules deleted, X3766's test can no longer make an uncounted change, and passes. The bug remains for changes that 0.4.0 made before its upgrade was finished, so its test needs such a disk.
The tests of X3611, X3555 and Z8 also passed in the whole run. Nothing was done to fix those, so they stay listed.
