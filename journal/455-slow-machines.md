# 455. Nobody waits for one slow machine

*2027-01-10.*

**Problem.** On 41 machines, a dead primary cost a pause of 2 s. Machines that stayed alive and were slow cost minutes, while the rest were idle. The lab could not make one.

## Slowing a node

`twinfs lab slow` has [three kinds](../docs/lab.md#breaking-it), and the simulation takes the same description. `twinfs-test bench slow` runs a job with and without it, and reads every byte back.

| | chosen | not chosen |
|---|---|---|
| disk | a queue in `faultfs`, which syncs and reads wait for | a control group's cap needs root and a block device, and the simulation has neither |
| processor | stops of about 10 ms, at random | busy loops slow the whole lab. A quota needs root |
| path | a last hop in the link's relay | it misses connections within a site, which only the simulation slows |

The model gave what the real disk had: with the same cap and load, a job took 2.75 times as long, against 2.7 on the 41 machines.

The table of faults gains `stores-slow` and `meta-slows`. `meta-starves` is only simulated, since it needs the other machines to be quiet.

## A dead primary under load

A mount waited 2 s before it asked again for a hold, also of a new primary. It now asks at once. That was expected to shorten the backlog, and **did not.**

`twinfs-test bench slow --kill --own --size 4KiB --rate 4000 --workers 256`, through four mounts at a centre, on 16 cores of a quiet machine. Three runs of each build, in turn. The later one also has the changes of entries 456 to 458.

| | before | after |
|---|---|---|
| the pause, s | 1.68, 1.73, 1.80 | 1.80, 1.83, 1.74 |
| p99 of the files that fell due in the fourth second, ms | 95, 243, 216 | 230, 279, 301 |
| ... in the fifth; the healthy p99 is 39 | 25, 23, 22 | 23, 22, 23 |
| p50 of the 7 s | 20, 23, 21 | 24, 25, 61 |

Both builds were back to normal within 3 s of the pause's end, and the later is if anything slower. The primary was far from half of its full rate, so this is not the case that took 14 s. A new hold on a full directory must list it, which may cost what it saves.
The change is a commit of its own, and should go unless it gains at a higher rate.

## A false alarm (X4430)

One seed of the simulation said that a confirmed canary was on one machine. A search for the middle of that piece found it in the tables of all three servers that were in sync.
The primary could not reach its site's stores, so the bytes had stayed inline until the journal was trimmed. The judge looks for whole pieces by their markers, which all pieces share, and which Pebble had evidently compressed.
The judge is not mended. It needs a piece to stay inline for longer than a tiny journal lasts.

## Done, not done, and next

| case | goal | now |
|---|---|---|
| one store of twelve has a slow disk | p99 within twice the healthy, from the first second | **met** for files of 256 KiB: 16.6 s to 105 ms. Missed for a third of the stores, a slow path's first second, and files of 2 MiB ([456](456-where-it-will-be-done-soonest.md)) |
| the primary is starved | another leads within 20 s | **met** for stops: 11 to 13 s ([458](458-starved-servers.md)) |
| a follower is jittery | p99 within 1.3 times | **met:** 1.02 to 1.06 |
| the primary dies at half of its full rate | normal within 3 s | not measured at that rate. Renewals have no way round a queue yet |
| it dies under 10,000 clients (X3556) | under 3 s | not begun: neither caches that outlive a failover, nor [311](311-a-crowd-on-separate-machines.md)'s patch |
| 48 mounts write one file | a bystander loses under a tenth | **missed:** 17 to 21%, though the sequencer went from full to 45% ([457](457-searching-range-leases.md)) |
| a site catches up under load | half of the idle rate | not begun. X3956 asks the same throttle to give way more, so the two need one design |

Next, in order:

1. Repeat a late upload or read at another store. `lag.Times.Limit` says when, and the ration of declines can bound it. Every miss in entry 456 is work that a slow store had already taken.
2. On separate machines, measure the shared file's bystander, real steal, and the primary's death at half of its full rate. See whether holds lapse there before building a way round for renewals: a stream's budget is twice its client's window, so by the code a renewal does not wait behind its own saves.
3. Port 311's patch, and then keep caches through a failover.
4. Page a file's locks as its range leases are, and charge a job's later runs to its user.
