# 751. The goals for bytes, row by row

*2027-01-10.* [537](537-where-the-bytes-stand.md) and [631](631-what-holds-the-bytes-back.md) have only some of the rows. This says where each stands, and how well that is known.

| from a centre | now | goal | evidence |
|---|--:|--:|---|
| a stream, stock TCP, 9,000 bytes, MB/s: written; read | 741; 1,253 | 500; 1,100 | met, in 631 |
| ... 1,500 bytes, written | 392 | 200 | met, in 631 |
| 27 MB, stock, ms: saved; read | **99**; 50 | 90; 50 | 631 times each stage of the save |
| 256 KiB and 1 MiB after a pause, times the tuned time | 1.22; 1.29 | 1.3 | just met, in one run: see below |
| a stream, tuned, MB/s: written; read | **816; 1,244** | 1,200; 2,000 | The bare model reads only 1,790. For writes, 631 rules out the first window, the hash and the transport, and shows that one stream's serial steps are the limit, **but not which** |
| s/GB: saved; read | **8.2; 3.2** | 4.5; 2.0 | 537's profile. The bare model takes 5.5 and 2.2 on that machine |
| the job on separate machines, of plain TCP's rate | **42%** | 80% | [680](680-where-the-time-goes-in-0.5.0.md): the stores computed and sent for 60% of the time, and lost 11% to their hosts. Their idle quarter is not explained |
| in order after 250 overwrites, MiB/s | 325, for 315 | within 1.3 times | met in [530](530-lists-of-ranges.md), in one run over the lab's link and not real packets |
| bytes fetched for each that ranks use | 1.0 to 1.5; **7.4** | under 1.5 | 530, likewise. The miss is short uneven records after compaction, where a draft that tried was five times slower, and fetched no less |

The job's share was 54% when the goal was set, on other hosts whose TCP carried 4,200 MB/s. Its own rate has risen, from 1,130 MB/s to about 1,240.

## After a pause

[475](475-bytes-at-the-networks-speed.md) timed these with stock TCP alone, so there was no ratio. This is `twinfs-test job --tcp default` and `--tcp tuned`, side by side on four cores of a busy machine.
One mount saved 35 files of each size, with a pause of 0.5 s before each. No packet was lost, and every byte was compared.

| median and slowest, ms | default | tuned |
|---|--:|--:|
| 256 KiB | 39; 236 | 32; 97 |
| 1 MiB | 43; 266 | 33; 126 |

A first try with 11 files gave 71 against 40, and 38 against 73. The first file to each of the six stores needs new connections, which probably set those medians. The means of the 35 also differ by more: about 1.5 and 1.7 times.

## Asked for, and not built

- Lanes for the journal's stream (631).
- Queued direct reads on a mount that can write ([536](536-queued-direct-reads.md)).
- The pacer at ten times the rate was tried only as permits, with no bytes (537).
- A mount with a cache of 2 GiB still holds 3.1 after many small files (680), though the cache itself keeps to its limit ([632](632-a-mounts-memory.md)).
