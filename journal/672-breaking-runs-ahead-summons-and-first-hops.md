# 672. Breaking runs ahead, summonses and first hops

*2027-01-10.* By someone who wrote none of them. No loss and no wrong answer was found.

## Found

- **[X4900](bugs/X4900-slow-waiters-keep-each-other-from-a-free-lock.md):** slow waiters kept each other from a free lock. A path of 600 ms did not show it, since the refusals waited for the same commit and the waiters came back together. Mounts that were stopped in turn did.
  The first fix only remembered the position. A slow waiter would then have stood at the head for ever, and cost each quick one 500 ms.
- **The tests of vacancies never asked one about a key that had been written,** since the overlay answered first. They passed without any one of three checks: of the view's record, of its era, and of a batch that is being applied. The code was right. Each removal now fails a test.
- Half of `TestARunAheadOutlastsOnlyWhatItsSaveDoesNotSeeOfAStore`, for a new finding, had been dropped in 300165f63. It passes, and is back.

## What held

All on real processes and mounts.

| step | attempt | result |
|---|---|---|
| runs ahead, vacancies | 48 writers, `grace=2s`. A store restarts, one is wiped, a site dies and returns, a store is drained. Built with the race detector, with every run ahead checked against its turn, and with no spin before overtaking | Two runs: 8,341 saves, 11,207 runs stood and 123 were overtaken. No race, no difference, and none of the sampled files was marked at the dead site. In the second, `fsck` was clean and the returned site alone gave every file |
| summonses | Nine owners on three mounts count under one lock. Four have two threads, and all get signals. Four primaries are killed, and a mount is frozen for 0.6 to 2.1 s | 300 turns, with never two holders or an old count |
| first hops | 12 writers of 0.3 to 1.5 MB at a centre, at 100 Mbit/s, so that both sites got about half. Each path is cut, the primary is killed, and one site's stores fill and then die | 1,066 saves, each read from either site alone. The longest pause of a cut was 2 s. Full stores gave `ENOSPC`, and dead ones a wait |

## What the simulation reaches

In about 14 seeds with coverage: overtaking, an excuse that holds, the numbering of a save that joins a queue, vacancies, summonses, and a stream that begins at the other site.

It did not reach an excuse that is refused, the second run of `renumbering`, or the sounding of the other site. The first and the last have unit tests.
22 seeds passed. Seed 67213 was ended by hand after five minutes, with its clock still moving.

## Not tried

A grid in mid-upgrade, `copy_file_range` under load, and a reused inode number or receipt on real processes. No test of the primary fails if `Save` drops its comparison with `Parted`, or `Holds` that of `InDoubt`. Both only make a save run again.
