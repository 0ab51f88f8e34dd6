# 122. A thousand nodes

*2027-01-05.*

The large runs were of old builds, and of a judge that had missed a loss. They were repeated at `11fb745` on 1,005 nodes, about four on each of 229 machines.
[docs/scale.md](171-runs-at-scale-up-to-0.2.0.md#many-machines) has the figures. Nothing was answered wrongly, but stores that were only overloaded were taken for dead.

## How it was run

`twinfs-test bench` gave each client's own p99, and read its files back itself. So `bench rank` logs each save as it ends, and others sum and check the logs, even those of a writer that died.
A site's processes were frozen by their own machines at an agreed time, since a power cut reaches 90 machines over seconds, and that would have been several faults.

All but the metadata servers had one core, to leave time for looking into failures. That was too little. A store got about 7% of a core once its machine was full, and most misses are of that.
It did show what twinfs does then. A rehearsal on 19 machines had shown none of it.

## A busy store looked dead

1,008 new mounts ran one program. The two stores that held the interpreter were dialled by all of them, up to three times each, and one had 7,500 connections. The handshake limiter
turned clients away after 3 s, or they timed out, and dialled again within 200 ms. A read waits under 4 s for a store that is listed as up, and then gave `EIO`. It went on for as long as we watched.

The same happened when 144 new mounts read back the burst from 200 stores. That looked like lost files at first, but the logs had only refusals and time-outs, and the same reads spread over a minute found every byte.

| option | |
|---|---|
| Every read waits for minutes, and every redial backs off. | It would delay `EIO` where no copy is in reach, and the finding of a store that is back. Not measured. |
| No limiter at stores. | Thousands of handshakes would share a processor, and all time out together. Reasoned only. |
| **Only a refusal starts a back-off, of up to 16 s, and a longer wait, of 3 minutes.** | A refusal proves that the store is alive. Dead, frozen and cut-off stores are treated as before. |

| 144 mounts read back at once, in this order | `11fb745` | with the fix | `11fb745` | with the fix |
|---|--:|--:|--:|--:|
| machines whose read-back failed | 89 | 0, of 142 | 25 | 0 |
| `EIO` in about 12,700 calls of the audit | 2,230 | 0 | 114 | 4 |

The first came in two waves, just after the burst. The four that remain were of reads that timed out and met no refusal. With the fix, the program failed on none of 980 mounts, but a fifth
were still waiting after 160 s. Two stores cannot serve that many. More copies of a file that many read would be the cure, and are not built.

## Left open

- **The return starved live saves.** Repair's throttle watches how long the primary takes over changes, and here it was the stores that were full. Saves timed out at Northgate's stores, 67 of which were listed as down at one time.
  Our first guess was that every mount dialled every store. Writers keep to [a window of eight](052-choosing-stores.md), and move on only from those that fail, so that may have made it worse but did not start it.
- **Pacing saw no queue.** The cap shared the link equally among the machines that were sending, each with its own queue. The coordinator's probes met 1 or 2 ms, and its rate stayed at 600 to 2,500 MB/s on a link of 250.
  The primary's own probes met up to 157 ms. Presumably its journal, with contents inline, did not fit its share, and that is why it dropped Southmere. A router that queues by host would do the same. Probing from the stores would see it.
- **7,000 saves a second,** against 20,000 from eight mounts. No profile was got of the primary.
- **Several stores on a machine.** twinfs does not know which share one, so both copies of a single-site save can be on it. Whether that was so of the 234 files that went with the lost machines was not established.

After the storm the new primary logged that seven stores lacked 14 copies. `fsck` listed no lost file, and every confirmed one was read. Very probably these were deletions that the dead primary had not recorded:
a test gives the same warning that way, and `2d766ee` gives them a message of their own. The log named no copies, so that is inferred.

## The runs of earlier builds

These were in docs/scale.md. They are of builds well before 0.1.0, in which a mount answered creates by itself.

The largest grid that was run has **249 machines. 1,000 were not run**: neither they nor 500 could be had.

Metadata servers had 8 cores. The witness, each store and each client had a virtual machine of one core, which also
carried its tunnelled network. Round trips were 9 ms between the sites, with 0.01% loss and no cap, and 1 to 3 ms within
one. Half the clients were at each site. Each ran `twinfs-test bench` on its own mount and read every byte back from the other
site's servers. All figures are single runs of 8 to 17 s.

**The columns are from different machines.** A bare TLS stream ran 1.7 times as fast on the 101 as on the 249. The 21 ran an
early build, `1025d14`; the 101 about `dcf861a`; and the 249 `6532bcd`.

| machines (stores, and as many clients) | 21 (8) | 101 (48) | 249 (122) | goal |
|---|--:|--:|--:|---|
| census files to 64 KiB, 2,000 a second: p50, near / far | 15 / 23 ms | 18 / 25 ms | 31 / 33 ms | |
| ... the median client's p99 (the worst client's) | 26 / 35 (699) | 24 / 31 (35) | 57 / 56 (326) | 27 ms: **missed**, but for near writers on 21 and 101 |
| the same at 10,000 a second: p50 | 48 / 71 ms, at 9,400 | 18 / 25 ms | 36 / 42 ms | |
| ... the median client's p99 (the worst client's) | 563 / 678 (1,001) | 103 / 111 (116) | 285 / 296 (308) | 27 ms: **missed** |
| metadata operations a second, primary alone | 276,000 | 249,000 | 136,000 | 60,000: met |
| ... all four | 325,000 | 458,000 | 229,000 | 240,000: **missed** on 249 |
| burst of 200,000 files of 4 KiB, about 1,000 writers, a second | 11,700 | 22,400 | 16,600 | 16,000: **missed** on 21 |
| ... a far server's acknowledgements: p99 (the worst) | | under 50 ms (202) | under 50 ms (under 70) | |
| storm of 16 MiB files, MB/s until the last closed | 256 | 1,910 | 2,110 | see below |
| files at one site, polled every 2 s throughout | 0 | 0 | 0 | met |

*Near* is the primary's site. A far writer crosses the link twice, so 18 of its 27 ms are gone at the start.
At 10,000 a second, the far journal's lag reached 136 ms on 101 machines and 339 ms on 249, and the near one's was over 100 ms too.
One such stall in 10 s sets the p99. Its cause was not found. The burst is held by the primary's sequencer, which was 82% busy on 101.

Each store was matched by a client with four writers. Linear is measured from 4 stores a site, on the same machines.

| share of linear, with this many stores a site | 16 | 32 | 61 | 24, on the 101 | goal |
|---|--:|--:|--:|--:|---|
| the sum of the clients' rates | 92% | 91% | 87% | 88% | 80%: met |
| until the last file closed | 90% | 82% | 75% | 84% | 80%: **missed** at 61 |
| bare TLS streams with syncs, along fixed paths: the sum | | | 97% | 93% | |

The second row counts up to 5 s in which only stragglers were at work, after 12 s of load. The bare streams carried about twice as much.

### Processor and memory

Percent of one core used by the process, and MiB resident, on 249 machines. Figures for stores and mounts are medians; the
largest store had 349 MiB. With the kernel and the tunnel, a busy machine used up to two and a half times as much.
A metadata server with a cache of 3 GiB has about 850 MiB while nearly empty.

| | primary | followers | witness | store | mount |
|---|--:|--:|--:|--:|--:|
| 2,000 saves a second | 175%, 1,692 | 74-81%, 1,319 | 4%, 46 | 4%, 191 | 8%, 145 |
| 10,000 saves a second | 256%, 1,940 | 90-113%, 1,665 | 4%, 48 | 15%, 202 | 17%, 146 |
| metadata, primary alone | 305%, 2,132 | 46-75%, 1,786 | 4%, 50 | 2%, 212 | |
| metadata, all four | 239%, 2,176 | 186-242%, 2,017 | 4%, 52 | 2%, 212 | |
| burst | 288%, 2,182 | 105-132%, 2,154 | 4%, 53 | 24%, 234 | 18%, 148 |
| storm | 76%, 1,211 | 39-74%, 1,080 | 4%, 43 | 33%, 144 | 12%, 144 |
| idle, with 10,000 clients and 40,000 users | 42%, 2,172 | 16-17%, 1,800 | 4%, 39 | 0%, 38 | 1%, 31 |
| ... and 1,000 stores | 71%, 2,626 | 20-22%, 1,965 | 4%, 40 | 1%, 40 | |
| the recorded load below, with those clients | 176%, 2,583 | 134-150%, 2,355 | 3%, 42 | 5%, 97 | 13%, 121 |

So an idle primary is under half a core with 122 stores: 0.42, and 0.47 in another run. **With 1,000 it misses that goal** on these
machines. That row is commit `80ea2f7`, and 878 of its stores were run by `bench crowd` on the clients' machines. The primary was then
frozen. It was replaced in 1.9 s, and neither that nor its return caused a second failover.

### Faults

122 mounts ran `twinfs-test check record`, in 16 groups with a folder each. Six of Southmere's 61 stores froze for good; 35 s later
the primary; 15 s later all Northgate's servers. Those then lost power, and were started again about 43 s after they froze. Stores were
given up after 10 s, not the default 10 minutes. The mounts' clocks were within about 5 ms of the reference, and the judge allowed 50.
That judge was the one that [missed some losses](064-what-random-faults-missed.md), and these runs were not repeated after the fixes.

| run | commit | idle clients | calls | confirmed changes | failed, lost or wrong |
|---|---|--:|--:|--:|--:|
| 1 | `6532bcd` | under 100: the rest were started before their users existed | 812,641 | 289,656 | **0** |
| 2 | `6532bcd` | 10,000 | 831,436 | 296,877 | **0** |
| 3 | `80ea2f7` | 10,000 | 720,643 | 255,068 | **0** |

Each had two failovers, one for each lost primary. Saves were two-site again within 6 s of Northgate's start, and about 20,000
single-site files had been copied within 13 s.

The pauses were within [the goals](../docs/promises.md), but for **one save that took 3.09 s, against 3**, when the stores froze. A silent store costs
1.5 s, and that save probably met two in turn. Nothing prevents this until the client learns that they are down.
The figures leave out calls on the load's private files, some of which linger on purpose.
The same faults on 101 machines gave 1.7, 1.8 and 3.3 s, with nothing wrong in 773,052 calls.

### A crowd

    twinfs-test bench crowd --clients 2500 --stores 250 --name a --for 10m    # four of these; --holding 2500 for open files

This section is commit `064ea4f` against `b061c62`, with 40,000 users known, 10,000 clients and 1,000 stores. The
grid and the crowd shared 8 cores of a machine whose other 24 were busy, and the figures move with that load.

| cores used by an idle primary, over 30 to 60 s | before | now | goal |
|---|--:|--:|---|
| clients that hold no file, under `nice` | 0.57, 0.60 | 0.47, 0.48, 0.50 | 0.5: **barely met** |
| ... without `nice` | | 0.44 | |
| all holding a file, under `nice`, on a far busier machine | 0.70, with failovers | 0.60 | **missed** |
| ... without `nice` | | 0.49 | |

That is about 4,000 messages a second, most of them the pings by which an idle client learns within 10 s that it is cut off.
Slower machines will miss the goal.

Without `nice`, the crowd competes with the servers. Killing, restarting and freezing the primary then **caused no second failover**,
on 8 cores or on 6. Before, one restart on 8 cores was followed by five more epochs. `twinfs-test bench failover` gave these pauses:

| longest write, with that crowd | trials | seconds | limit |
|---|--:|--:|---|
| the primary is killed | 4 | 2.3 | 3: met |
| ... within 30 s of the crowd's connecting | 2 | 3.5 and 3.7 | 3: **missed** |
| it is frozen | 2 | 2.0 | 3: met |
| its site is killed | 2 | 2.1 | 5: met |

The miss is probably because clients that have lately made a call are all told of a failover at once. **On 4 cores, with every
client holding a file, the lease still moves again and again.** Each server then gets about half a core. Give metadata servers
their own machines.

`twinfs up --stores 100` is ready in 3 s. When idle it uses about 1.1 cores, where it used 2.5. Its 200 stores take 2.0 GiB;
adding up their resident sizes gives 8.6, since that counts the binary 200 times. Three runs of 6 s with 256 writers alternated
with runs on 3 stores a site, and **all met the goal of 70%**:

| census files saved a second | 100 stores a site | 3 | ratio |
|---|--:|--:|--:|
| to 64 KiB | 4,320, 4,720, 4,010 | 5,400, 5,270, 5,240 | 80%, 90%, 76% |
| to 1 MiB | 1,810, 1,690, 1,550 | 2,040, 1,870, 2,040 | 89%, 90%, 76% |

### What broke

| what | what was done |
|---|---|
| On one overloaded machine, the grid failed over again and again while 10,000 clients shook hands. | [A handshake limiter](033-ten-thousand-clients.md), with a queue of their own for servers. Idle clients redial a dead server over 10 s. |
| Telling 10,000 clients of a failover, and answering their pings, held it up by half a second or more. | Those that are not at work are told in turn. |
| Every quiet connection was probed each second, and every client had a timer and 64 KiB at each server. | Probes every 10 to 30 s while nothing is awaited; no timer; rarer keep-alives; a buffer when it is needed; shared wake-ups. |
| A server that fell behind held a write buffer of 256 KiB for every client: 2.5 GB, collections back to back, and a lost lease. | A metadata server's are 16 KiB. |
| When a server died, every idle client redialled it and pinged the others at once. | They wait a few seconds to be told. |
| Every connection had two timers of its own, and idle stores and their pacing ticked ten times a second. | One idle sweeper for a process, and no ticks with nothing to do. |
| A client that held a file reported every 2 s. | Half as often, while what it holds stays the same. |
| Two hundred stores on one machine spent their time waking threads and touching fresh memory. | [They start on one processor](060-many-stores-on-one-machine.md), with a quarter of the garbage. |
| The list of stores was sent whole, which grew as clients times stores. | [Only what has changed](052-choosing-stores.md) is sent. |
| Forwarding was uneven, and destaging connected every pair of stores. | Each store has eight partners, evenly spread. |
| Large uploads were placed by chance, so some stores had many and others none: 72% to 80% of linear. | A client [asks three stores](052-choosing-stores.md) how busy they are: a quarter more throughput. |
| In a burst, a quarter of the sequencer's time went on proving that each copy was new. | That is looked up beforehand, side by side: 20,600 saves a second became 22,400, in a build with other changes too. |
| A save in flight when its site died asked that site for its second copy, which costs 1.5 s. | It asks the site that is left. |
| 878 stores that reported, but refused connections, cost the primary 1.5 cores. | [Redials take turns](052-choosing-stores.md): 0.3. |
| Readers at a dead site spent 1.5 s on each of its stores, after the failover. | Reads try that site last. |
| While any store was down, the primary read the whole table of stores 40 times a second. | It reads the one figure that it needs. |
| A new primary dialled every store at once, and swept each every 4 s. | At most 100 sweeps a second, spread out. |
| `twinfs status` said read-only if the primary was a second late. | It asks again while a follower has its lease. It still said so for a moment when 10,000 clients and 878 stores connected at once. |
| On one core, a mount saved 600 files a second with its processor partly idle. Go ran one goroutine at a time, even one waiting in the kernel. | At least four may run. The burst went from 4,700 to 9,400 a second, in a build that had other changes too. |
| `twinfs up` refused more than 64 stores. | It takes 256. |
| A mount's creates in a directory waited in turn for a look-up each: 400 a second at 2 ms. | A mount answered them itself in a directory that it had made. That [is gone](073-only-written-bytes-wait.md). |
| A reader connects to every store that it reads from, and so does a store that repairs. | Nothing: they hang up after a minute's rest. Watch descriptors with thousands of busy readers. |
