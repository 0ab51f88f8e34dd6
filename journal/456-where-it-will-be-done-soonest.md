# 456. Work goes where it will be done soonest

*2027-01-10.*

**Problem.** On 41 machines, one store of twelve was given a disk of 15 MiB/s, under 960 files of 256 KiB a second. p99 went from 113 ms to 32 s, and a job of 20 s took 54.
The store kept its full share of new files until every writer was waiting for it. A client weighed only its own uploads in flight, and only on the first hop.

## How soon it must be known

That store is offered 160 files a second and takes 60, so its queue grows by 1.7 s each second. To keep p99 within twice 113 ms, the flow must stop within about 70 ms.

| who could know | after | why |
|---|---|---|
| the primary, and then the list of stores | 3 s or more | a heartbeat a second, and a list that is 2 to 15 s old |
| each of 24 clients, by its own uploads | about a second | it sends that store 7 files a second, and learns only when one ends |
| the six stores that forward to it | some tenths of a second | likewise, with 13 a second each |
| the store itself | at once | it has the queue |

These are arithmetic. [Entry 52](052-choosing-stores.md) had rejected load in the list of stores for the first reason.

## Chosen: all three, in package `lag`

1. **A store declines.** An upload says how long it will wait: twice what is typical for its sender at that site, and 10 ms (250 for a stream). That is the price of going elsewhere.
   The store compares it with the age of its oldest write in hand, or with its last few. A declined upload is neither kept nor forwarded, so it is no hedge and leaves no copy.
2. **Senders remember.** They pass over a store that has declined in the last 2 s, or whose answers took over that limit. This finds slow paths and processors, which a store cannot see in itself.
   A reply says how long it waited for the second hop, so that the first store is not blamed for that.
3. **The primary marks.** Heartbeats carry each store's mean times for puts, streams and reads, and its times for the stores that it forwards to. Four heartbeats in a row over three times the site's median, and 15 ms, set a mark in the store's row.
   Clients, relays, repair, the status and an alert all get it from there.

- **The first store may choose another second store.** If it only passed a decline back, the save would wait out `receipts.Patience` at the primary, 100 ms, and then be sent again. This was read in the code, and not timed.
  It may do so only across the link, where the rule about machines cannot be broken. The client takes the receipt only if it knows that store to be at that site.
- **Declines are rationed:** two for an upload on each hop, and for a sender 16 at once and then one in 16 uploads. If most candidates seem slow, none is passed over.
- **Reads follow only the marks.** The other copy is across the link, and a client's own times for large reads are mostly its own queue. So reads go round a slow store after five to seven seconds, and not from the first.
- **A marked store gets one request in 256.** That is under the 1% that p99 sees, and it clears the mark when the store recovers. With no work at all, a mark lapses in a minute.
- Marks in the stores' replies would have needed no stored format. But a new client would not know them, and they would not outlive a failover. So they are two flags behind the gate. The rest is fields that protocol 7 ignores.

## Measured

`twinfs up --stores 6 --centres 24` on a quiet machine of 32 cores, with its disks in memory, at 9 ms. Three runs of each build, in turn, of
`twinfs-test bench slow --nodes northgate-store1 --disk-rate 15MiB --rate 960 --limit 10s --workers 384` through those mounts. Every byte was read back.

| | before | after | goal |
|---|---|---|---|
| healthy p99, ms | 138, 102, 100 | 107, 100, 101 | |
| p99 with the slow store, ms | 16,753, 16,589, 16,559 | **107, 101, 105** | twice the healthy |
| ... of the first second | 1,688, 1,907, 2,016 | **135, 138, 140** | the same |
| slowest save, ms | 17,730, 17,442, 17,527 | 234, 283, 228 | |
| the job of 10 s | 27.7, 27.4, 27.5 | **10.1, 10.1, 10.1** | 11 |
| reading it back, s; healthy in brackets | 17.3 (22.0), 11.0 (13.1), 10.8 (12.2) | 15.5 (14.3), 19.7 (11.7), 12.1 (12.5) | |
| MiB on each of the other site's stores | 862 to 901 | 857 to 918 | even |
| ... on the slow store's five neighbours | 844 to 913 | 927 to 980 | even |

The status named that store, and no other, at the end of each run. The slow store held 498 to 521 MiB, nearly all from the healthy job.

All mounts shared 64 directories, so the healthy p50 was 67 ms, and twice the healthy p99 is a loose bound. Reading back took as long on a healthy grid, so it shows nothing of the marks. Its one run of 19.7 s is not explained.

### Other kinds of slowness

Twelve stores and six mounts on eight cores of that machine, with `--own --rate 160 --limit 4s`. The healthy p50 was about 27 ms, and p99 about 56, which is the first second's; later seconds have about 29. All was read back at the slow store's site.

| slow | p99 before, ms | p99 after | ... of the first second | job of 4 s: before; after | within twice the healthy? |
|---|---|---|---|---|---|
| one disk, 2.5 MiB/s | 1,034, 1,033, 931 | 64, 70, 59 | 70, 70, 69 | 4.1 to 4.7; 4.0 | yes, but for one later second of 157 |
| a third of the disks | 7,249, 7,609, 6,802 | 158, 158, 181 | 169, 171, 258 | 10.8 to 11.5; 4.0 | **no** |
| one path, 60 ms and 20 Mbit/s | 1,404, 1,390, 1,129 | 430, 260, 481 | 623, 431, 622 | 4.7 to 5.0; 4.0 | **from the second second** |
| one processor, 60% stolen | 65, 63, 57 | 70, 67, 61 | 81, 78, 80 | 4.0; 4.0 | yes, as before; no gain |
| one disk, files of 2 MiB; healthy p99 about 120 | 4,671, 2,512, 4,058 | 3,163, 2,372, 1,462 | 3,163, 2,372, 68 | 5.0 to 5.7; 4.0 to 4.9 | **no** |
| all spin: 8 ms a sync or read, 200 MiB/s | 69, 71, 67 | 69, 67, 68 | 71, 68, 74 | 4.0; 4.0 | nothing lost |

Reading back took 1.4 s before and 0.5 after with one slow disk, and 3.8 and 0.5 with a third. With files of 2 MiB it grew **worse,** from 1.5 to 2.5 s or more. Perhaps the old backlog made the disk count as stalled, so that reads were hedged.

## What stands in the way

- **An upload that a slow store has taken waits for it.** An idle slow disk has no queue, and a slow path shows only when an answer comes. One file of 2 MiB then takes 0.8 s, and each sender pays again when its memory fades, until the mark is set. Only repeating the upload elsewhere cures that, and it is not built.
- A stream is declined only beyond 250 ms, and its sender learns nothing from its time.
- A store that is never a second hop is not timed from outside, so its slow path or processor is not marked.
- The three parts were not timed apart, nor reads past a marked store, nor a grid that is saturated throughout.
- These disks are a model, in which every read reaches the disk and seeks do not queue.
