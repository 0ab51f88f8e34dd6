# 171. Runs at scale up to release 0.2.0

*2027-01-08.* This was `docs/scale.md` at 8ccd8fbc. It is kept for its past runs, misses and methods.

[Many machines](#many-machines), [many files](#many-files), [an hour of saves and removals](#an-hour-of-saves-and-removals), [sizing a national grid](#sizing-a-national-grid).

Each part names the builds that it measured. **All are older than [the fixes for overload](173-what-the-fixes-of-0.2.0-cost.md)** (O1 to O13), and the runs on separate machines have not been repeated since. The three failures [were, on one machine](#the-three-failures-again-on-one-machine).

## Many machines

The largest grid has **1,005 nodes, about four on each of 229 machines**. A thousand machines could not be had. The build is `11fb745`.

**No run gave a wrong answer, and no file was lost while a machine that held it was left. But most goals of speed were missed, and
[overloaded stores](#what-is-still-wrong) made calls fail.**

There were 400 stores, five to a machine, and 600 mounts, four or five to a machine. A third of the mounts were at each site, and a third at three centres,
5 to 20 ms from the sites. One in four wrote behind. The sites were 9 ms apart, with 0.01% loss. Metadata servers had 8 cores (AMD EPYC), and **every other
machine had one**. The network was tunnels in user space, on those same cores: on a saturated machine, the five stores together got under half of its core.
Processors varied, and the provider took back about twenty machines during the runs. So these figures show how twinfs behaves when it is overloaded, and not what real hardware would do.

Each mount ran a share of the job. Its files were read back through a new mount, and the percentiles are of all saves together:

    twinfs-test bench rank /grid/trial $name.log --at $start --census --size 64KiB --workers 1 --limit 10s --metrics $address
    twinfs-test bench verify /other-mount/trial $name.log
    twinfs-test bench sum *.log

### As the grid doubles

Each size was a new grid, and each mount filled its own directory. Small files are the census's, to 64 KiB. Figures are the median of three runs of 10 s, with the range;
those with no range are of one. [Every run](results/machines-doubling.csv).

| nodes, about four on each of (machines) | 130 (33) | 246 (59) | 505 (117) | 1,005 (229) | goal |
|---|--:|--:|--:|--:|---|
| mounts, and stores | 75, 50 | 146, 95 | 300, 200 | 600, 400 | |
| one writer on each mount: small files a second | 1,975 (1,973–2,001) | 3,109 (3,008–3,295) | 5,563 (4,754–5,586) | 6,326 (5,494–7,141) | |
| ... share of linear | | 81% | **70%** | 40%, with the primary's machine full | 80%: **missed** at 505 |
| ... p50, ms | 32 | 38 | 44 | 88 | |
| ... p99, ms | **124** (111–136) | **207** (205–219) | **212** (196–236) | **294** (290–347) | 27: **missed** |
| ... of that, the stores | 60 | 135 | 124 | 61 | |
| ... the commit's trip over the network | 55 | 52 | 57 | 109 | |
| ... `open`, and the mount's queues | 3 | 13 | 19 | 71 | |
| ... the sequencer and the journal's sync | 3 | 4 | 4 | 4 | |
| 15 a second offered on each: p99, ms | **173** (100–259) | **537** (366–1,538) | **2,027** (390–4,861) | **6,559** (5,924–9,723); it fell behind | 27: **missed** |
| four writers on each: files a second | 3,273 | 5,669 | 7,374 | 6,212 | |
| one writer of 8 MiB files on each: MB/s | 120 | 308 | 630 | 1,021 | |
| ... share of linear, from 246 nodes | | | 100% | 81% | 80%: met |
| failovers, with no fault | 0 | 0 | **1** | 0 | 0: **missed** |

No save failed. The smallest grid lost a machine with five stores before its last two runs, and the second lacked that and one other throughout. Three machines of the third were stopped before they had finished reading back.

**The grid levels off at about 7,000 saves a second,** where [eight busy mounts](170-benchmarks-up-to-0.2.0.md#many-writers) on larger machines saved three times as many. The tail is not the sequencer's.
Probably the primary's machine runs out of packets: each of 600 mounts sends its saves singly, and in the burst the tunnel's two threads were each three quarters busy, with a fifth of the machine's time stolen. That was not proved.
On smaller grids the tail is that of saves which went to the stores, and not [inline](044-inline-data.md). Large files were bound by the stores' machines.

### The three failures

Each was run once, with about four nodes on each of 229 machines; the storm had only 225 left, and 987 nodes. A site failed whole, with its mounts: every process was frozen
within 35 ms, and then it was cut off and lost power. *Bystanders* are 96 mounts on machines of their own, where another user saves five small files a second.
Meanwhile 120 mounts, or 23 in the storm, ran [`twinfs-test check record`](172-checks-up-to-0.2.0.md#the-check), some with `--behind`. The judge excused nothing but the single-site mark,
and that only from the fault on. It allowed 9 to 34 ms between clocks, as measured. [The figures](results/machines-faults.csv).

| | a burst, and the primary's site loses power | a storm on 2 Gbit/s, and the writers' site is wiped | a site returns after 75 s | goal |
|---|--:|--:|--:|---|
| the load | 213,575 files of 4 KiB | 164 writers of 4 to 32 MiB; 82% of the link | 261,000 files to copy, 8.5 GB; 2,000 saves a second | |
| at one site when it died | 0 | 0, but **1,607 earlier** | 0 | 0: **missed** in the storm |
| until a new primary served, or the site was dropped | 2.0 s | 2.0 s | 1.6 s | 5 s: met |
| the job's or a bystander's longest save at the fault | **10.6 s** | **11.5 s** | 1.7 s | 5 s: **missed** twice |
| failovers beyond the fault's own | 0 | 0 | 1, for a machine that was lost | 0: met |
| bystanders' p99, before the load | 252 ms | 181 ms | 44 ms | |
| ... under it | **926 ms** | **8.9 s** | **33 s** | |
| ... after the fault | **2.0 s** | 40 ms | **6.1 s** | |
| saves that failed | 0 | **35** | **19,823** of 439,000 | 0: **missed** twice |
| confirmed files read back from one site alone | all 233,518 | all 31,839 | 385,565; **218** were gone with lost machines | |
| calls judged, and written behind | 94,781 and 35,692 | 41,268 and 75,873 | 297,993 and 102,579 | |
| ... lost changes, wrong or old answers | 0 | 0 | 0 | 0: met |
| ... other violations | **2,230** `EIO`, in reading back | **62** marks; **3** `EIO`, in reading back | **78** `EIO`; **11** calls over 60 s | 0: **missed** |

The recorded load ran beside the bystanders throughout. In the last column the fault comes first, and the load is the copying.

**The burst** ran at 3,700 files a second, and then at about 6,500 at one site. No mount that was left went more than 3.4 s without finishing a save, but single saves
took far longer, with the stores' machines 97% busy. Reading back then failed, as 144 new mounts dialled 200 stores together. When they started over a minute instead, all was there, and the judge found nothing.
Once Northgate was started, saves were two-site in 7 s, and its 184,574 missing files were copied in 49 s. Before that, while software was being copied to every machine, the primary lost its lease for a second and took it again.

**The storm** was not paced. The cap gave each machine a queue of its own, so the coordinator's probes saw none, and it allowed five to ten times the link's rate. Three seconds in, the primary
took Southmere for dead, and saved at one site for 4 s. Those files were marked, and copied within 27 s. Had Northgate died in between, they would have been lost.
Reading back failed on five machines as it had after the burst, and succeeded when they tried again alone. The longest save is a bystander's, and includes its wait behind the storm.

**The return** began well: saves were two-site within 6 s, and copying reached 3,700 files a second. Then the stores' machines saturated, copying fell to 100 a second, and
live saves timed out. Only when they had drained did copying recover, to 7,800 a second. It ended after 4 minutes. **So a returning site did starve live traffic here.**
From about then the provider took back six machines, one of them the primary's, so failing hosts may share the blame. Southmere then lost power, and everything was read from Northgate, by mounts with the fix of `1d5004c`, starting over 30 s.
Each file that could not be read had a copy on Southmere's lost stores. `twinfs status` had counted 234 files that no running store could supply. Two lost machines had mounts, so their files were not checked, and one group of recorders in eight could not be judged.

### The three failures again, on one machine

[A script](../test/scale/three-failures.sh) ran each once at f8ca3204, with 120 stores, 80 mounts and the five voters on one idle machine of 32 cores and one disk. Servers were killed, which is no power cut.

| | saved | failed | longest save | read back from one site | calls judged | violations |
|---|--:|--:|--:|---|--:|--:|
| a burst, and the primary's site dies | 201,600 | 0 | 1.8 s | all | 66,795 | 0 |
| a storm on 1 Gbit/s, and the writers' site is wiped | 360 of 4 to 32 MiB | 0 | 31 s | all | 68,139 | 0 |
| a site returns under load, having missed 108,000 files | 151,080 | **120** | **78 s** | not reached | not reached | |

**The return failed.** About 35 s after it, saves gave `EIO` for five seconds, as "no store at northgate can take a copy". The run was stopped after 190 s, before it had ended.
Smaller runs point to the emulated link, which [runs out of descriptors](bugs/X1221-the-link-ran-out-of-descriptors.md) at that size, and to clients that
[took stores for dead](bugs/X1220-no-new-connection-to-a-live-store.md) when no new connection got through. Both have been fixed since, but **the run has not been repeated.**
An earlier burst, while other work loaded the machine five times over, lost the lease repeatedly and had 3,732 saves fail. All that were confirmed were read back.

### One program on a thousand mounts

Seven mounts on each machine started Python 3.11 from the grid at the same moment, with empty caches. It loaded 161 modules from there. One of them was being replaced
by `rename` twice a second. [The figures](results/machines-program.csv).

| mounts, on a grid of about four nodes on each of (machines) | finished | failed | still waiting | |
|---|--:|--:|--:|---|
| 245 (59) | 245 | 0 | 0 | half in 12 s, and all in 37 |
| 1,008 (229) | 196 | **693** | 119, after 130 s | **missed**: `EIO`, `SIGBUS` and `SIGSEGV` |
| 980 (223), with the fix of `1d5004c` | 772 | 0 | 208, after 160 s | no error, but **minutes** |

Every program that ran saw one whole version, and none older than the last that was confirmed before it looked. A replacement took 0.2 s, and at most 0.7.
One mount alone starts it in 2 to 4 s, and again in 0.5 to 0.7. The time goes on the interpreter, a file of 7 MB. It has two copies, so two stores serve everyone, and each had a sixth of a core.

### What is still wrong

[The journal](122-a-thousand-nodes.md) has the evidence, and the runs of earlier builds, with their processors, memory and idle crowds.

- **A client cannot always tell an overloaded store from a dead one.** Reads and saves now [wait up to ten minutes](bugs/O5-slow-stores.md) for one that says that it is crowded, answers late, or takes
  their connections while the primary hears its heartbeats. The runs above were made before that. One that only takes connections counts as dead to a read after 10 s, or two minutes after it last
  said so.
- **A file has two copies, however many read it.** Use `--cache-dir`, or start a large job in waves.
- **Repair does not yield to overloaded stores,** only to a slow primary and a full link.
- **Pacing is blind on a link that queues each machine apart.**
- **Load alone moved the lease once,** when a primary's busy machine fell silent.

The storm's 35 failed saves were `EBUSY`, on two mounts that wrote behind. `bf639a6` fixes that, and was not run at this size.

Not run at this size: shared directories, gateways, a cut link, idle crowds, and the three failures with the fixes.

## Many files

The largest namespace that was run has **220 million files**, which took 22 GB of each server's 25. **1.5 billion were not run.** The build is `11fb745`.
`twinfs-test load` made the files with the real rules, in 24 minutes on 8 cores. **Contents are left out**: loaded files have copies in the catalog, but on no store. Files saved during the runs are real.

Each metadata server had a machine of 8 cores (AMD EPYC) and 32 GiB, with a cache of 3 GiB. One more such machine at each site had two stores, two mounts and the load. The sites were 9 ms apart.
The *mix* is 60,000 metadata operations a second, nine in ten of them reads, by whole paths and with no client's cache. A few files get most of them (Zipf), and one in twenty changes a loaded file.
Beside it, 1,000 small files a second are saved through mounts, read back from the other site's servers, and removed. Each site ran half:

    twinfs-test load 220000000        # once, on the stopped grid's four databases
    twinfs-test bench meta --site $site --loaded 220000000 --dirs 100 --rate 30000 --limit 3m        # ten times
    twinfs-test bench soak --on /grid --from /grid-far --dirs 96 --workers 192 --rate 500 --for 30m

The same machines ran a million files for 9 minutes before, and for 3 after. A cell is the median of the runs, of 3 minutes for the mix and 6 to 15 s flat out, with the range. The goal is to be within 25% of the first column.
[Every run](results/many-files-machines.csv).

| | 1 million, before | 220 million | goal | 1 million, after |
|---|--:|--:|---|--:|
| the mix: a metadata read, p50, ms | 5.5 (4.2–5.9) | 5.8 (2.9–12) | met | 1.9 |
| ... p99 | 25 (18–28) | **115** (24–2,338) | **missed** | 15 |
| ... a save, p50 | 22 (19–22) | 25 (20–34) | met | 19 |
| ... p99 | 58 (52–60) | **82** (52–249) | **missed** | 43 |
| ... reading a file back, p50 | 30 (26–31) | 27 (23–34) | met | 20 |
| ... p99 | 110 (82–140) | 68 (51–213) | met | 45 |
| ... cores of the four servers | 7.8 | 9.1 (6.8–10) | | 6.6 |
| ... the largest server's memory, GiB | 2.2 | 4.8 | | 2.2 |
| ... the most compaction owed, MiB | 120 (118–121) | 75 (30–109) | | 144 |
| ... time stolen by the hosts, % | 8 (5–9) | 9 (5–17) | | 3 |
| flat out: thousands of operations a second, Zipf | 269 (258–283) | 258 (255–266) | met | 349 (321–377) |
| ... uniform | 287 (267–326) | **205** (167–217) | **missed**: 28% less | 422 (414–431) |
| ... saves a second, through two mounts | 7,314 (7,224–7,615) | 8,555 (8,192–8,701) | met | 11,963 (11,396–12,529) |

**No call failed, and every answer was right. The medians meet the goal; the tails and uniform look-ups do not.** But the hosts' load moved the figures as much as the size did.
The first two columns had about as much time stolen. The last was measured once a large test beside it had ended, and **against that column the goal would be missed in every row**.

![Latency, processors and memory through the half hour](results/many-files-machines.svg)

The first six minutes were slow, while the caches filled and the hosts were at their busiest. From the 18th minute the grid also paused several times, for up to 4 s.
**A server fell silent three times with no fault, and once that moved the lease.** The cause was not found. No server's collector paused for even 10 ms, and no kernel waited for memory.
Another grid on the same hosts, with a small namespace, paused in some of the same minutes, and the provider was taking machines back. So the hosts are the likelier cause, but the miss stands.
The stopped grid, with all its files, had a primary 3 s after its start.

### What stands between that and 1.5 billion

| | at 220 million | at 1.5 billion, by arithmetic |
|---|---|---|
| disk | 101 bytes a file, with no extended attributes or versions | 150 GB on each server. This, and only this, stopped a larger run. |
| memory | The kernel could hold the whole namespace. With its cache cut to 4 GiB, one short run still gave 263,000 operations a second, but **151,000** if they were uniform. | A machine of 32 GiB holds the same fifth of it. The server's own cache would hold a seventh as much of it as here, and probably [not every directory](057-a-namespace-larger-than-memory.md#rows-for-every-directory). Raise `cache_bytes`; more than 3 GiB has not been run. |
| tables | about 2,200, all open | 15,000, and a server keeps at most about 8,000 open. Uniform look-ups would have to reopen them. That limit is not a setting. |
| age | Loaded keys all start in the database's last level, and half an hour made only 5 million changes to them. | A namespace that grew over years has more to compact, and more levels to search. Not measured. |
| rebuilding a server | not run on this build; [an earlier one](123-an-hour-and-220-million-files.md#the-runs-of-earlier-builds) took 83 s for 100 million | 20 minutes |
| contents | none | 3 billion copies to audit, repair and scrub, and to check with `twinfs fsck`. None of that has been run at even 220 million. |

`twinfs-test figures many-files long-outage full-store` measures restarts, a long outage and a full store on one machine. The journal has [those of earlier builds](123-an-hour-and-220-million-files.md#the-runs-of-earlier-builds).

## An hour of saves and removals

Four clients, two at each site, saved **3,600 small files a second** in all, each in its own directories. Each file was read back from the other site's servers 15 s later, and removed 15 s after that.
Half the target would be 10,000 a second. At 5,000 one client fell behind, on a machine that lost a third of its time to its host.

    twinfs-test bench soak --on /grid --from /grid-far --dirs 96 --workers 192 --rate 900 --for 1h        # on each client
    twinfs-test watch --metrics $mounts > nodes.csv

There were ten machines of 4 cores, but 8 for the primary: one for each metadata server, each client, and each site's two stores. The witness shared a client's. The build is `11fb745`.

**It was not one unbroken hour, but 34 minutes and then 27, on the same grid.** The provider took back five machines:

| minute | lost | what followed |
|--:|---|---|
| 31 | the primary, and a client | Saves paused for 2.2 s, and none failed. **No space was freed anywhere while the dead client's session lasted,** so the stores filled at 2.8 GiB a minute. `session_autoclose` was cut from 10 minutes to 45 s, since they would have been full first. |
| 34 | both of Northgate's stores | Saves failed with `EIO`, [as they must](../docs/runbook.md#all-of-a-sites-stores-die) while that site's servers run, and the load stopped. It began again at minute 39, with empty stores there, and with new mounts that had the fix of `5af486d`. |
| 45 | a follower | It was replaced at minute 58. |
| 65 | the primary | Saves paused for 2.8 s, and none failed. |

**11.3 million files, of 146 GB, were read back, and every byte was right.** That leaves out the first 31 minutes of the lost client, whose record went with it. At the end `twinfs fsck` found no damage.

![Memory, processor time, descriptors, disk and latency through the hour](results/soak-machines.svg)

The grey band is from the first loss until the load began again. The follower and the stores are Southmere's, which ran throughout. [Every two minutes](results/soak-machines.csv).

| minutes | 6 to 14 | 22 to 30 | 54 to 58, with a follower away | 61 to 64 | goal: level |
|---|--:|--:|--:|--:|---|
| processor time for a file, µs: primary | 361 | 297 | **567** | 294 | met, while all four ran |
| ... a follower | 269 | 234 | **469** | 248 | likewise |
| ... a site's stores | 443 | 405 | 497 | 467 | met |
| ... the writing mount; the reading one | 662; 499 | 718; 498 | 669; 495 | 677; 482 | met |
| resident MiB: primary; follower | 2,236; 1,612 | 2,246; 1,666 | 2,316; 1,664 | 2,229; 1,632 | met |
| ... a store | 196 | 197 | 209 | 208 | met |
| ... the writing mount | 205 | **269** | 186 | 187 | **missed** before the fix, and met with it |
| ... the reading mount | 1,107 | 1,182 | 598 | 610 | met |
| descriptors: primary; follower | 66; 57 | 67; 57 | **98; 100** | 69; 60 | met, while all four ran |
| ... a store; the writing mount; the reading one | 39; 268; 18 | 41; 269; 19 | 42; 268; 17 | 41; 268; 17 | met |
| disk, MiB: a follower | 436 | 441 | **882** | 554 | met, while all four ran |
| ... a site's stores | 4,956 | 4,875 | 6,091 | 5,997 | met |
| saves in the median round of 15 s: p50; p99, ms | 23; 110 | 28; 216 | 31; 125 | 24; 113 | |

The disks' step at the break is the 200,000 files that the interrupted rounds left, and a journal that reached its bound. The hosts stole up to a third of some machines' time, and **no round's p99 was within 27 ms**.
The longest save took 4.3 s. One follower also fell silent for 2 s, five minutes before its machine was lost.

**While a metadata server is away, the others grow.** They keep [an index of the keys that it has missed](014-index-of-changed-keys.md), including those of files that have been removed since.
At this rate that was about 25 MiB a minute, and it nearly doubled their processor time. Both were back within three minutes of its return.
The mounts' growth was [answers about removed files](123-an-hour-and-220-million-files.md#answers-that-could-never-be-used-again), which stayed until the cache was full.

## Sizing a national grid

40 PB, 1.5 billion files, 60,000 metadata operations a second, 80 Gb/s. What was measured is of `11fb745`, on the machines above. **The last column is arithmetic, and has not been run.**

| | measured | extrapolated |
|---|---|---|
| metadata processors | 9 cores over the four servers for the mix among 220 million files, and under 3 on the primary; 205,000 to 258,000 operations a second flat out | 16 cores a server, which leaves room for one site to carry everything |
| metadata disk | 101 bytes a file; 25 MiB a minute more while a server is away, at 3,600 saves a second | 150 GB, and 70 more for two days' outage at that rate; give it 1 TB of NVMe |
| metadata memory | 4.8 GiB, with a cache of 3 | 32 GiB probably runs; 256 GiB keeps uniform look-ups off the disk |
| stores | 400, five to a machine; 0.2 GiB of memory each at 1,800 small files a second | 100 a site, of 500 TB, 80% full: 15 million copies each |
| stores' processors | 0.8 of a core to take in, serve and delete those 1,800 | give each 8, for large files and repair |
| stores' spare room | about 100 s of what is being saved and removed; 10 minutes' worth when a client dies | 6 TB a site, if all 80 Gb/s replace other data |
| a busy mount | 0.2 GiB if it writes; 0.6 to 1.2 GiB if it reads many small files | |
| the link | 1 GB/s of large files, bound by the stores' machines | 80 Gb/s of writes fits, leaving 20 Gb/s: a day's outage then takes four days to copy |
| a lost store | not timed | 400 TB, in 9 hours at the link's whole rate, or nearly four days at repair's default tenth of a full link |

**Where one primary stops being enough.** Reads spread over four servers, but changes run one at a time on the primary. It carried the mix's 6,000 changes a second, with 1,000 saves and as many removals beside them.
[Eight busy mounts](170-benchmarks-up-to-0.2.0.md#many-writers) have saved about 20,000 files a second, but 600 [reached only 7,000](#as-the-grid-doubles). Plan a second grid before 7,000 saves a second are sustained.
The namespace cannot be split between primaries.
