# 320. The three failures on the release

*2027-01-09.*

## The question
[Entry 280](280-three-failures-at-a-thousand-nodes.md) ran the three failures at 1,005 nodes on two older commits, and large uploads have changed since.
Do all three pass on one build, that of 0.3.0 (2346cb3f), and how many files a second do 60 and 600 mounts save?
So many nodes do not fit on one machine of 32 cores, so this needs the same 25 machines.

## Results
The build was of f1301821, which differs from 2346cb3f only in the journal. The machines were laid out as in entry 280, with tunnels in user space for a network.
A site was cut off, and lost power a second later. Each was run once, on one grid, in this order.

| | saved | failed | longest save, s | in entry 280, s | calls judged | violations |
|---|--:|--:|--:|--:|--:|--:|
| 60 mounts, one writer each, 4 KiB, for 15 s | 40,426 | 0 | 0.08 | | none | |
| 600 mounts, likewise | 180,164 | 0 | 0.24 | | none | |
| a burst, and the primary's site dies 8 s in | 201,600 | 0 | **3.1** | 2.9 and 2.7 | 2,755 | 0 |
| 4,800 writers of 32 KiB for 30 s, while it is away | 181,277 | 0 | 3.5 | | none | |
| it returns under 1,980 saves a second | 158,400 | 0 | 0.47 | 0.9 | 6,970 | 0 |
| a storm on 1 Gbit/s, and the new primary's site dies 15 s in | 600 of 4 to 32 MiB | 0 | 21.7 | | 25,587 | 0 |
| ... its bystanders, on 40 mounts | 7,920 | 0 | 1.9 | 2.0 | | |

- **No file was lost.** All 770,387 were read back at the end, every byte, from the site that had returned, alone. There was no failover but the two that the faults caused.
- `twinfs status`, asked about once a second, counted no file at one site before the first fault, nor between the end of the catch-up and the second.
- The returning site lacked up to 319,000 files, and had them all within 35 s of its start. Live saves' p99 over the 80 s was 191 to 233 ms by machine.
- The storm's 400 writers shared the link, and about 350 of its files were saved before the fault. Its longest save lasted the whole storm.
- 60 mounts saved 2,690 files a second and 600 saved 11,970, against 1,800 and 9,260. That is **44% of linear, down from 51%.**
  These machines' speeds vary between runs by up to a factor of two, so neither change can be put down to the code.

## What this does not show
- **The records of the burst and the return are each of one mount, not eight,** so they say nothing of freshness between mounts. By mistake two machines were given the same record's name,
  and most recorders refused to start in a folder that another had taken. The storm's record has all eight mounts of one machine. The other machine's was empty, and the judge rejected it for that.
- The return's judge excused the single-site mark throughout.
- Only the link between the sites was capped, not the centre's links. The second site was not brought back after the storm.
