# 620. Runs ahead that stand

**Problem.** [On 41 machines](505-where-the-time-goes-in-mid-round.md) a save took 24 to 30 µs in the sequencer, against 14 in `BenchmarkThePrimary`. With one site it took half as much again, or more.
That run's profile of the primary, and its counters, show why. The profile is of 8 s flat out, with about 250,000 saves.

| the sequencer's µs for a save, there | | |
|---|--:|---|
| settling a run ahead, the leases, the record, and the primary's own jobs | 11.7 | as on one machine |
| running the rules a second time | 3.7 | for about one save in ten, if each took 37 µs as it does here |
| off the processor, though counted as busy | 13 | about 3 of that is stolen time, at the machine's average rate |

That server repeated 103,000 of its 695,000 runs ahead, or 15%, but the count includes the phase in which it was starved. With one site, another repeated 131,500 of 143,400.

## Three causes

**A single-site save could not be numbered later.** Only a two-site first save left its record's number and its place in a queue to a `kv.Difference`. Any other read the totals, which every save writes, so its run ahead was wasted.
Nothing needed that, but for one comparison with the first record of the absence. The condition is now that comparison.

**A store's row is written all the time.** Its free space is recorded, and a grace period after a job begins each page of 2,048 new copies is compared. Either write ended the store's finding, and so every waiting save that had a copy there.
By arithmetic, 30 pages a second, a queue of 20 ms and two stores of twelve repeat 10%. A longer queue repeats more, which lengthens it. `BenchmarkThePrimary` stores nothing, and so never met this.

| option | |
|---|---|
| Move the changing fields to a key of their own | A new stored format, and a save does need `Compared`. Not built |
| Compare less often while the sequencer is busy | It only spreads the same pages. Not built |
| **A rule gives an excuse with a finding** | Chosen. If the row has been written, the turn reads it again. The run stands if it differs only in space, speed and revision, and in a `Compared` on the same side of the save's serials |

Any other field, and any that is added later, ends the run as before. The simulation holds each run that stands to a run in its turn.

A real mount saved flat out for 12 s, with a grace of 4 s and a sequencer that was made to pause for 30 ms between records. Without the excuse, stores' rows repeated 1,122 of 23,430 saves. With it they repeated none.
The other 0.5% follow writes to inodes, as when a hold is given. The counters of the 41 machines do not name keys, so that this was the cause there is inferred from the comparisons in its profile.

**The sequencer slept for a run ahead that had begun.** Whenever Go, the kernel or the host took a processor from one of four goroutines, the whole grid soon waited.
In an execution trace on four busy cores that was 0.29 s of 2, and nine tenths of the sequencer's waits for locks. It now tries for about as long as a run takes, and then runs the change itself. `twinfs_runs_ahead_total{outcome="overtaken"}` counts those.

## What each gained

`BenchmarkASave`, 60,000 saves on four cores of a busy machine, one run each. *Compared* writes a row that every waiting save uses, which is the worst case.

| the sequencer's µs | before | after |
|---|--:|--:|
| `held` | 7.0 | 7.1 |
| `held,alone` | 35.7 | 10.3 |
| `held,alone,inline` | 31.5 | 10.0 |
| `held,compared` | 37.4 | 8.9 |

The third change and [the vacancies](621-vacancies-that-last.md) were timed only together. This is `BenchmarkThePrimary` as in [465](465-small-saves-where-the-time-goes.md), which the first two do not bear on, three times in turn on 32 cores.
The host kept the processors waiting for 42 to 104 s in the runs before, and 7 to 84 s in those after, so the best run after was also the calmest.

| | saves a second | sequencer, µs | primary, µs |
|---|--:|--:|--:|
| before | 54,200; 69,400; 68,400 | 17.4, 13.9, 14.3 | 110, 96, 99 |
| after | 72,700; 72,000; 76,200 | 13.1, 13.1, 12.6 | 91, 91, 90 |
| beside 24 busy loops: before | 32,000; 30,100; 31,900 | 29.3, 31.3, 29.7 | 102, 107, 105 |
| ... after | 35,700; 36,700; 48,600 | 25.0, 24.9, 18.9 | 95, 94, 74 |

So a crowded machine alone gives the 30 µs of the 41 machines. **Most of that is left:** the sequencer's own thread still waits for a processor like any other.

## Wrong guesses, and what was not built

- **That a centre's credential, or ordinary users, made the difference.** They cost nothing that the profile shows.
- A thread of its own at a higher priority would help against other programs, but not against a host, and needs a privilege that the packages do not give.
- The sequencer's profile is otherwise flat. No part is over 1.4 µs: the targets, the overlay, the quotas, the directory's count, the head's number, and reading clocks.
