# 39. Pacing the link: one budget for each site, or each store by itself

*2027-01-04.*

A *storm* of large uploads filled the link's queue. A small save by another user, the *bystander*, took 45 ms, five
round trips, and on a link that drops packets its p99 reached 2.3 s. A user with 2 streams beside one with 64 got 4% of
the link. Priority inside a process cannot help, since the queue is in the network and is fed by many processes.

## Options

Both that were built find the rate from the one-way delay, and order their senders in the same way. They differ in who
does so: every store, or one coordinator for the site. The storm was 64 writers against 2, with files of 8 MiB, for
15 s on `twinfs up --mbit 1000`. These are single runs, side by side on a shared machine.

| | file data, Mbit/s | bystander p50 / p99, ms | share of the user with 2 streams |
|---|---|---|---|
| no pacing | 977 | 45 / 62 | 4% |
| each store watches the delay and paces itself (`ada5311`, with `--set pace_alone=true`) | 940 | 17 / 38 | 25% |
| a coordinator at each site watches it and hands out permits | 945 | 17 / 34 | 52% |

Stores acting alone keep the queue as short, with nothing to fail. But each gets a part of the link, whoever is using
it, so a user's share follows the number of stores that their streams reach. Three stores gave 25%, and three hundred
would give about what no pacing does (reasoned, not measured). Nor can they finish a user's files in turn or keep a
ceiling. So the coordinator was kept, and made harmless to lose.

Handing each store a rate every few milliseconds was not built. It needs a guess at each flow's demand, and a permit
needs none. Permits are a millisecond of the link each, up to 1 MiB, so 100 Gbit/s is 12,000 a second.

## What went wrong on the way

- **Everyone on a shared mount was one user.** A new file is uploaded under its session's grant, which names nobody, so
  the second user got 3.5%. The upload now says whose it is. That is believed only of a peer that acts for many users,
  and decides nothing but the share.
- **The first search for the rate overshot.** In simulation the queue reached 11 to 13 ms, more than a shallow buffer
  holds. The growth of the last two lags is now taken back when a queue appears, and growth is slower: under 9 ms.
- **Our own queue passed for distance.** Senders pause every 5 s so that the least delay can be seen. A pause of twice
  the queue corrected a wrong least delay by only 1 ms each time in simulation, so the pause is now three times the
  queue.
- **Busy processors passed for a queue.** At a load average of 128 on 32 cores, even the least delayed probes were late,
  and an uncapped link carried 560 Mbit/s against 1,880 unpaced. The target now widens with the jitter on the way back,
  which a queue on the way out does not cause. Side by side, that gave 1,500. Its limit was raised once more after that.
- **A tail of 100 to 200 ms at a storm's start was blamed on the pacer.** It went away when the bystander had a mount
  of its own, and so belongs to the mount that 64 writers have just started to fill. It is still there.

**Later:** the overloaded machine was hiding [other causes](056-tails-on-a-full-link.md), which were then removed.

## Compression does not pay

Parts of 256 KiB, on one core of the shared machine, with `klauspost/compress`:

| data | S2: size, speed | fastest Zstandard |
|---|---|---|
| random, as a stand-in for compressed formats | 100%, 3,600 MB/s | 100%, 2,100 MB/s |
| a smooth field of 64-bit floats with noise, as a stand-in for a checkpoint | 100%, 3,500 MB/s | 100%, 2,200 MB/s |
| Go's source | 27%, 500 MB/s | 19%, 220 MB/s |

What fills the link gained nothing. Text would cross four times as fast, for 25 cores at 100 Gbit/s of it, but text is
mostly in small files, which wait for round trips and not for the rate. So nothing is compressed. This measured the
codecs alone, and the floats are made up: real output with many zeros would change the answer.

## Starved processors

With eight runnable threads to a processor, two fault tests failed: saves took 66 s, and repair 8 files a second. The rate had fallen to its floor
of 250 kB/s on an empty link. Probes were 20 to 120 ms late, far beyond the 12 ms that jitter may excuse. And a coordinator that woke late made up
for only 2 ms, so the permits seemed not to be taken, which passed for a link that had slowed.

A higher floor, or more trust in jitter, would lengthen the real queue of a slow link, since the other direction's traffic causes jitter too (reasoned).
So the coordinator measures how late its own timers are, which owes nothing to the link. Beyond 2 ms, that widens the target and the time made up for, by up to 100 ms.
Beside 60 busy loops on seven cores, the rate stayed near 140 MB/s where it had been 0.25, and 9 files were saved where 4 had been (one run each).
A far server that is starved alone is still excused only by jitter.
