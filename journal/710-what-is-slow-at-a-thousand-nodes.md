# 710. What is slow at a thousand nodes

## The question

[At 1,005 nodes](681-three-failures-before-0.5.0.md) this build saved a third as fast as 0.3.0 had, but on other hosts. Is that the code, and if so which part?
So many nodes [do not fit on one machine](280-three-failures-at-a-thousand-nodes.md), and 205 do not show it. So the builds run in turn on the same 25 machines.

## The answer

**It was not the code.** On the same hosts, 0.3.0, 0.4.0 and this build (c5d9d56f2) saved at the same rate, within what theft does from one run to the next.
But the trace of the failover found [a bug that 0.4.0 has too](bugs/X5010-a-lone-site-crowds-a-few-stores.md), and three lesser costs. With those mended, a burst's latest save was 7 to 9 s late, against 18 to 40.

The machines and flags were those of 681. Each run had a new grid, and one build's load generator drove all. *Stolen* is the most that a metadata server lost, and a machine of stores, in percent.

| one writer on each mount | 60 mounts, saves a second | 600 mounts | stolen, in those of 600 |
|---|--:|--:|--:|
| 0.3.0 | 2,004 | 8,252; 7,942 | 5, 39; 21, 51 |
| 0.4.0 | 2,382 | 8,377; 9,620; 8,284 | 0, 52; 1, 39; 1, 44 |
| this build | 2,365 | 9,153; 9,255; 6,443; 8,239 | 3, 65; 1, 65; 20, 49; 10, 49 |

Its slowest run is the one in which the primary lost a fifth. In 681 it lost a third.

## Where the time goes with 600 mounts

A save took 50 ms, against 23 with 60 mounts: 29 for the link and the commit, and 20 more for the stores. The journal's queue makes the primary narrow what it takes inline, so 85% of the files went by the stores.
The primary's machine was two thirds busy, at 350 µs a save. With one save in each message nothing is batched: it sent 13 packets for each, and a third of its profile is the network.
The stores of the first hop were 60% busy. **None of the suspects showed:** a mount had 17 connections and opened one more in 15 s, a machine of stores opened a dozen a second, and lanes are never used by such files.

## The failover

A burst of 10,000 saves a second ran for 20 s, and the primary's site died 8 s in. For the next 20 s the grid made 2,300 to 6,000 a second. Half of one store's profile was handshakes, and its machine had 28,000 connections, against 8,500 on another.

| change, each on top of the last | why |
|---|---|
| 1. Each machine's stores are spaced evenly in the listing | Windows ran in order of number, and so lay on one machine. All who had to avoid it fell on the first eight stores of the next |
| 2. At a lone site, a store may turn the second hop | It could only across the link. So a slow machine held up a third of all saves. It now chooses among those on other machines than its own |
| 3. A store seeks no way round to a site that has just left | 200 stores each tried eight dead partners through the metadata servers. The new primary took 2,200 connections in one second |
| 4. A store of a large site keeps its own site's partners warm | Otherwise all 1,600 connections are made in the first second. The wait for them makes clients open spare ones, and try other stores |

| the burst | p50 / p99 / latest, s | stolen | ... beside a crowded machine | stolen |
|---|--:|--:|--:|--:|
| 0.4.0 | latest 16.3 | 0, 23 | | |
| this build | latest 40.1; and 2.6 / 11.2 / 17.8 | 7, 34; 10, 10 | 5.5 / 17.9 / 25.4 | 21, 32 |
| with 1 | 3.3 / 7.2 / 13.0 | 1, 49 | 3.8 / 8.1 / 16.5 | 6, 6 |
| and 2 | 1.8 / 4.8 / 7.5 | 18, 7 | 3.8 / 7.7 / 12.1 | 16, 17 |
| and 3 | | | 2.8 / 7.1 / 12.4 | 10, 15 |
| and 4 | **1.2 / 4.3 / 7.2** | 1, 11 | **1.8 / 5.0 / 8.6** | 7, 21 |

A save is timed from when it was due, so these include the backlog. Percentiles are the median over the twelve machines. The crowded machine was one of the four that had the surviving stores, with 24 busy programs on its 8 cores.
**Each cell is one run, and hosts differ by as much as one step does.** So trust the first and last rows, and the counts above, more than any one change's gain. Two runs have only their latest save, as their logs were summed with another phase's.
When the other site died in place of the primary's, the latest was 11.5 s without change 4, and 8.0 with it.

**The price** is eight more idle connections for each store, at a site with over eight.

## What stands in the way

- **The surviving stores' processors.** Four machines then do the work of eight. They were 85% busy at 12,000 to 15,000 saves a second, so the pause of 2.7 s is made up only slowly.
- **A slow save costs two changes.** Its file is created ahead of its bytes, so through the backlog the primary ran nearly twice as many as there were files.
- **Dialling the dead.** With no load, a surviving machine of 50 stores was 15% busy against 5, and tried 500 connections a second.
