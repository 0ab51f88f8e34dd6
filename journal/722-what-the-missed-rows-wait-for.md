# 722. What the missed rows wait for

Entries [614](614-slow-machines-the-table.md) and [624](624-small-saves-the-rows.md) gave some causes that were only inferred. [The driver](drivers/slow-machines) now measures more. It ran on 32 quiet cores, after [720](720-running-ahead-near-the-head.md) and [721](721-repair-goes-round-slow-stores.md), and every byte was read back.

## A failover under 10,000 clients

Forty more clients had a core of their own, so their wait is the servers' part. The new primary had four cores, and the far servers shared the crowd's twenty. No call failed.

| the longest after the kill, s; two runs | save | read |
|---|---|---|
| the crowd | 4.0, 3.5 | 5.6, 3.6 |
| the forty | **3.1, 2.9** | 3.1, 3.2 |

**The goal of under 3 s is missed, and not by the benchmark alone.** The crowd's own full cores add 0.6 to 1.0 s to a save. Of the rest, [the lease and the election](511-caches-outlive-a-failover.md) are 1.8 s, which leaves 1.1 to 1.3 for the servers to take the crowd back.

## The bystander of a shared file

She is 64 writers that each wait. She lost **11.7 and 11.4%,** for a goal of 10, with the ranks at their full 5.05 MB/s. The two runs agree within 0.2 ms.

| ms for her save | alone | beside the ranks | |
|---|--:|--:|--:|
| in the sequencer and its queue | 0.7 | 0.8 | +0.1 |
| the rest of the commit | 16.55 | 17.3 | +0.75 |
| in her mount, and between its requests | 1.5 | 2.0 | +0.5 |
| outside her mount's stages | 4.9 | 6.7 | **+1.8** |
| all, from her rate | 23.6 | 26.7 | +3.1 |

The sequencer was 8% busy, and then 24%. **So it costs her under 1%, and the whole grid about 3%.** Three quarters of her loss is on her own side, where one process of the benchmark is both she and the ranks.

## A catch-up under 1,500 live saves a second

| 100,000 files of 16 KiB; three runs in turn | |
|---|---|
| files a second, idle | 30,400, on a noisy host; 50,400; 47,400 |
| ... under the load | 23,000; 22,000; 21,700, or **46%** by the medians |
| live p50, ms; beforehand in brackets | 17.1 (14.6), 17.7 (14.7), 17.5 (15.0) |
| live p99 | 32 (19), 35 (18), 34 (19), or **1.7 to 1.9 times** |

**Both halves are missed.** Twice the files of entry 614 took 4.3 to 4.6 s, against its 3.9. That was another build and host, but it bears out that the throttle's slow start sets the rate.
The throttle goes by the mean, and allows it 8 ms. The median rose by 3 and p99 by 15, so it does not see the tail. **What that tail waits for was not measured.**

## Small saves

Each row of entry 624 now has a measured obstacle, there or in [680](680-where-the-time-goes-in-0.5.0.md), which supplies the sequencer's for separate machines and for operations. The exception is shared directories.
Their waits by stage are in 680, for one directory, but no profile says what holds the lab to 10,300, and their number was last tried in [524](524-small-saves-the-table.md).

**Shared directories were then measured** on the release, by 624's first command with phases of 3 s, three times on 32 idle cores.

| | saves a second | ms in `open` | ... outside the mount's stages | ... the commit | the sequencer, % | the machine waits, % |
|---|--:|--:|--:|--:|--:|--:|
| own | 12,900 to 13,500 | 1 to 2 | 14 to 17 | 40 to 41 | 55 to 58 | 22 |
| shared | 8,600 to 9,500 | **35 to 39** | **29 to 33** | 32 to 34 | 61 to 64 | 23 to 24 |

So a file there waits for two commits in turn, one in its `open`, and the primary spends twice as long on it: 390 µs against 180. The machine is three quarters full at that rate, so the goal of 20,000 needs less work for each save, and not only less waiting.
