# 622. A job's first wave

**Problem.** [On 41 machines](505-where-the-time-goes-in-mid-round.md), the first second flat out made a third of the saves of any other. The files that ended in each tenth of it were:

| | | | | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| first run | 0 | 172 | 439 | 557 | 413 | 477 | 423 | 339 | 2,698 | 2,236 |
| third run | 6 | 480 | 583 | 556 | 637 | 661 | 2,219 | 4,297 | 2,673 | 3,303 |

The slow tenths add up to 2,820 and 2,923, and there were 3,072 writers. So each writer's first file was slow, and no other. The primary sent 181 and 246 MB in about that second, and 47 and 84 in the next.

An idle primary takes 64 KiB inline, and narrows that by what has arrived. But all writers send their first save before any can hear of it. That is 40 MB for each follower, through one stream each, and every other commit waits behind it.

**The wrong guesses** had been [a mount's processors, first connections, and directories with no hold](465-small-saves-where-the-time-goes.md). Those cost the lab its first eighth of a second, which is a smaller matter.

| option | |
|---|---|
| Narrow the limit sooner | The wave has left before the first save arrives |
| Refuse the excess at the primary | It has crossed the network by then, and its files take two more round trips. Not built |
| A fixed allowance for each client | One that suits 24 mounts would send a lone mount's burst to the stores for nothing |
| **The primary shares out 25 ms of `inline_rate` among its clients** | Chosen |

The share is 4.8 MiB for one mount, 154 KiB for 24, and never under 128 KiB. A client sends a save inline while its changes in flight fit that, or a quarter of what it has had committed in the last 250 ms.
So a steady job whose commits take under 60 ms is as before, and only the primary's limit holds it. In a slower one, more goes by the stores. A client of 0.4.0 takes no notice, and a primary of 0.4.0 sets no share.

**The price.** On a grid of over 32 mounts, an idle one that saves over 128 KiB of small files at once sends the rest by the stores. Those take one to one and a half round trips longer, though the journal may have had room.

## Measured

Eight mounts at a centre, with 48 writers each, saved files of 64 KiB for 2 s. The three followers' disks were held to 40 MiB/s, in place of the 41 machines' network. All shared four cores, which were full. Twice in turn:

| | files in the first second | in all | a file's wait for its commit, ms |
|---|--:|--:|--:|
| before | 209; 264 | 1,258; 1,060 | 325; 364 |
| after | 665; 335 | 2,126; 1,437 | 141; 175 |

The later build also had [620](620-runs-ahead-that-stand.md) and [621](621-vacancies-that-last.md). On 32 cores with the data in memory there was no slow second to cure, and [one tail may be worse](624-small-saves-the-rows.md). **It has not run on separate machines.**
