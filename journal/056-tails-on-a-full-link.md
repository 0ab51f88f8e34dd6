# 56. Tail latency on a full link

*2027-01-04.*

A bystander's p99 in a storm was 30 ms at best, and live saves' p99 doubled during a catch-up. Both had been blamed on an
overloaded machine. On a quiet one the storm was worse, 150 ms, so that was wrong. The figures here are single runs, made
to find causes. [The benchmarks](170-benchmarks-up-to-0.2.0.md#the-link) have the repeated ones.

## The storm's first two seconds

The slow saves all came as the storm began. Each of 64 writers was filling its *lead*, the 32 MiB by which it may run ahead
of its upload, as fast as it could, which took every processor. The pacer's probes were then late, which it took for a
queue on the link, so the link was slow to fill as well. Now a mount's writers share four leads, with at least 4 MiB each,
and the queue's target is 2 ms and not 3. Together, at 2 Gbit/s on 16 cores, p99 went from 150 to 26 ms, and file data from
86 to 94% of the link.

A writer whose upload no store has yet admitted keeps the whole lead. It may get its turn only once the file is closed.

## BBR on a short path

One save of 256 KiB in a hundred took 35 to 40 ms longer, even with no catch-up. The kernel's default was BBR. With Reno
the p99 was 41 and 44 ms, against 61, 68 and 72. We take it that BBR's few packets in flight meet a delayed
acknowledgement; no packets were captured. A connection whose handshake took under 1 ms now leaves BBR. Those across a
real link keep what the operator chose.

## An estimate of the rate that was never tested

Any burst waits for a moment, and each wait raised the coordinator's estimate of the link's rate. Saves at 250 Mbit/s left
it at 730 on a link of 500, and a storm's last file left it at 4,200 on one of 2,000. Repair then took all of it at once,
and overflowed a 10 ms buffer. Now the estimate grows only while half of it is used, and repair begins at a rate that has
been carried.

Repair also aims for a shorter queue. At 0.75 ms the link was 82% used, since the live saves' own bursts make that much.
At 1.25 ms it was 96%.

## Small files fill processors first

Copying 4 KiB files under live saves at half of 2 Gbit/s made those slow, whatever the pacing. So repair watches how long
clients' changes take, and holds back its batches while that is well above the best of the last minute. On 32 cores:

| | files a second | link used | live p99, against quiet |
|---|---|---|---|
| no throttle | 24,700 | 94% | 4.5 times |
| braking at 4 ms above the best (`4381fb5`) | 3,900 | 57% | 1.1 |
| at 8 ms, with the experiment below | 17,000 | 81% | 1.7 |

The second row was blamed on noise, and so 8 ms was kept. That was probably wrong. The throttle let repair grow only to twice
what was in flight, and looked just after a batch had ended, when nothing was. An idle grid at 500 Mbit/s then copied 4,000
files a second, which showed the fault; mended (`dc475cc`), it copied 12,000. The table was not measured again, so 4 ms may
yet be the better choice.

The experiment was to allow less for late probes while repair has more than its share. By itself, on 8 cores, it used less
of the link and gave no clearly better p99, and was dropped.

## Loss

At 0.1%, one Reno-like connection carries about 55 MB/s, so a storm's last files drag. Uploads that cross together now
use three connections for each pair of stores. At 2 Gbit/s that took file data from 86 to 88%, which is within the noise.
At 1% it was 62 to 71%, where nine connections can carry 61% (reasoned from 17 MB/s each).

## A new coordinator

Searching up from 32 MB/s costs about 0.3 s on a link of 12 Gbit/s, in simulation. Searching twice as fast saved 0.12 s, but
took the queue to 9 ms, and three times as fast overflowed 10. Instead the coordinator times a few padded probes as it
starts, and begins at three quarters of what they show. On an uncapped link that is only about 200 MB/s, since the time includes
encrypting and copying them. A new grid's first 128 MiB took 346 and 356 ms, against 540 and 571.
