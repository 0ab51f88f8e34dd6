# 674. Breaking large repeats, first waves, hand-overs and slow waiters

No loss and no wrong answer was found. One promise had lost its test, and the simulation misses part of the queue of locks.

## On real processes

Each row is one run, on two to four cores, with real mounts.

| What | How | Result |
|---|---|---|
| [Large repeats](611-repeating-large-uploads.md) | Two mounts wrote files of 9 to 90 MiB, a third of them slowly, for two minutes. One store after another had syncs of 3 s or 2 MiB/s, and some were killed. | 427 saves read back right at the other site. Repeats finished 22 uploads or reads. The last files could be read from each site's stores alone, and `fsck` found no damage. |
| [First waves](622-a-jobs-first-wave.md) | Eight mounts began 24 writers each, of up to 64 KiB with a mode and a time, eight times. A store was hung, full or dead in six. | All 4,608 files had their bytes, modes and times on another mount. |
| [A hand-over by chance](612-theft-that-wanders.md) | A whole grid shared two cores with 2 or 64 writers and up to six busy threads. One follower was restarted, and one paused. | The primary stayed. Where it lost 0.35 or more, the quietest follower lost at least 1.13 times as much, and a hand-over needs under 0.6. The restart's phase is not in that figure. |
| Flapping | 60% was stolen from whichever server was primary, for 170 s, on busy cores. | One hand-over, after 33 s. |
| Slow waiters | 18 waiters on six mounts took shared and exclusive locks on a counter. Two mounts kept being stopped, for up to 0.9 s, and the primary was killed. | All 887 turns saw the right count, and each mount had 138 to 153. The longest gap between turns was 0.9 s, and 1.7 s with the failover. |
| [A centre's bursts](630-sharing-the-first-hop.md) | 20 streams at once, five times, while a store or a site was killed in four. | All read back right. |

Not tried: large repeats under the race detector or on nearly full stores, and any of this beside nodes of 0.4.0.

## Clearing a mark by evidence

`TestTheStatusNamesASlowStoreUntilItKeepsUp` now stops its load, so a mark's lapse satisfies it. Only the judge's own unit tests were left to show that prompt work clears a mark.
Two new tests keep work on the store throughout, and both fail with a judge that never clears one:

- `TestAStoreIsListedAsSlowUntilItsWorkShowsOtherwise` runs the repairer in virtual time, for writes, reads and paths.
- `TestAStoreThatKeepsUpWithItsWorkLosesItsMark` has real servers and a slow disk. Its clients know of one store at each site, so nothing rests on the one request in 256. It passed 21 times of 21, three at once on two cores, nine of them beside four busy loops.

## What the simulation reaches

By statement coverage of seeds 1 to 9, and 21 more with chosen faults, none of which failed:

- A large repeat is rare. Seeds 1 to 9 reached it, but it began in only one of nine seeds that had `stores-slow` twelve times over.
- `meta-starves` reaches the hand-over, but not the lesser contrast or the embargo. The stories in `internal/testing/sim` force those.
- In seeds 1 to 9 no request for a lock was judged against an earlier waiter, and none came back to a lapsed place. `guardWithLock` never waits. The order of the queue thus rests on `lockqueue`'s tests and on whole-grid ones. A workload with several waiters [was added later](700-loose-ends-before-the-release.md).
