# 614. Slow machines: the table

*2027-01-10.* Each row is from a command of `twinfs-test bench` on one machine, with every byte read back, unless it says otherwise. [The driver](drivers/slow-machines) has the commands of this day's runs.

| case | goal | now | |
|---|---|---|---|
| one store of twelve has a slow disk | p99 within twice the healthy; the job within 10% | **Met** for 256 KiB and 2 MiB. On 41 machines p99 was 106 ms, against 100. A file of 27 MiB that the store has taken takes 0.7 s, against 0.2 | [510](510-repeating-late-work.md), [611](611-repeating-large-uploads.md) |
| ... and reads | likewise | **Met** in three noisy runs, of which one only just; that one's job took 1.8 times as long | [610](610-reads-leave-a-store-that-lags.md) |
| the primary is starved | another leads within 20 s | **Met** in the lab, by `bench slow --stolen 0.6`: 11.8 and 12.4 s. Among hosts that all steal it took 30 s, and 10 to 15 in a replay of the new rule | [458](458-starved-servers.md), [612](612-theft-that-wanders.md) |
| a follower is jittery | p99 within 1.3 times | **Met,** by `bench slow --stolen 0.3`: 1.02 to 1.06 times | 458 |
| the primary dies at half of its full rate | normal within 3 s of the pause's end | **Met:** 2.5, 1.6 and 1.7 s. On 41 machines, 2 s | below |
| it dies under 10,000 clients | under 3 s, ten times running | **Missed:** 2.7 to 3.4 s in ten kills, and 3.3 to 3.6 in three later ones. No call failed | [511](511-caches-outlive-a-failover.md) |
| 48 mounts write one file | a bystander loses under a tenth | **Missed:** 8.9, 11.5, 12.4, 13.6 and 12.0%, with the ranks at 4.5 to 4.8 MB/s of 5.1 | [512](512-backlogs-and-bystanders.md) |
| a site catches up under load | half of the idle rate; p99 within 1.5 times | **Missed:** about 40%, and 1.6 to 1.7 times | below, [513](513-catching-up-among-noise.md) |

**The backlog.** Whole seconds could not tell whether this goal was met. The benchmark now gives the last tenth of a second whose files had a p99 of over twice the healthy one, which was 51 to 55 ms.
The pauses were 1.7 to 1.8 s, on 32 quiet cores. The rate was 6,000 a second, which is half of what entry 512 found; the full rate was not measured again.

## What stands in the way

[Entry 722](722-what-the-missed-rows-wait-for.md) has later measurements of all three.

- **The crowd.** The lease and the election take 1.8 s whatever the crowd, and 5,000 clients wait 2.0 to 2.2 s. With 10,000, opening takes 0.1 to 0.6 s more, and answering them all 0.5 to 1.1.
  The three later kills came 45 s after the crowd's start, and the run kept 19 cores busy on average, of which the crowd may use 20. Only separate machines can tell its share from the primary's.
- **The bystander.** The sequencer is under half busy ([457](457-searching-range-leases.md)). Her loss fell from 17–21% to 9–12% when she was given cores of her own, and the followers, the stores and the benchmark are still shared.
- **The catch-up.** Entry 513 guessed that saves wait behind repair's transactions of 256 copies. So batches of 64 were tried, on 32 quiet cores, in turn with the usual ones. **They cost a third of the rate, and hardly moved p99.** The guess is not borne out.

  | batches | files a second, under 1,500 live saves | live p99, ms; before the catch-up in brackets |
  |---|---|---|
  | 256 | 12,900, 12,760, 12,640; idle, 27,990, 32,340, 38,130 | 29.0 (17.2), 28.5 (17.4), 31.6 (18.8) |
  | 64 | 8,560, 8,990, 8,840 | 31.2 (31.4), 25.9 (17.6), 28.4 (18.1) |

  The median live save rose by only 2 ms, where the throttle allows 8 on the mean. So here its margin does not seem to be what limits the rate. These catch-ups last 4 s, of which it rests for 0.5 s to learn, and it then grows by 64 blobs each 0.1 s.
  That start is the likely limit, and a longer catch-up was not timed.

**One error.** A sixth run of the bystander ended with `ENOENT` for one of her files, through another mount. That case takes 43 to 45 s, and the run had been given 45, after which its lab was unmounted. By its wall time it failed just then, and the file was among the last few hundred of about 48,000 to be read back.
Three runs with more time all passed. The error was not reproduced, so that cause is likely and not shown.
