# 712. The three failures on 0.5.0

## The question

Do the three failures pass at 1,005 nodes on the release's own code, with [the changes to a failover](710-what-is-slow-at-a-thousand-nodes.md), and with records from several mounts on several machines? That needs the 25 machines of [681](681-three-failures-before-0.5.0.md).

## The answer

**Nothing was lost, and no promise was broken in 455,690 recorded calls.** No save failed. At the end of each of three runs, all of its files were read back, every byte, from the site that had lost power and returned, alone: 611,975, 632,436 and 622,830.

**The target of 5 s for a call was met in one run of three.** That was the one in which no surviving machine of stores lost over 15% of its time. [Beside a starved one](bugs/X5013-a-lone-site-waits-for-a-starved-machine.md), calls took up to 6.3 and 10.7 s.

## How it ran

The first run was of 595c99d45, and the other two of 60ddbcd3b, on other hosts. That is the release's code, but for [one later fix](bugs/X5012-moulds-keep-whole-records.md). The flags were those of 681, but that the storm had 96 mounts and its bystanders 36, and that each writer made 200 files while the site was away.
The order was the burst, the absence, the return and the storm. In the third run a starved primary had handed over to the other site, so the burst killed the site without the primary.

Each failure has two records: eight mounts of one machine, and one mount on each of the twelve. The judge excused only the single-site mark. All were audited at the end of the run.

**The first run's storm was first judged to have three stale reads,** all on one machine, with the skew of 50 ms that 681 allowed. The clocks were then measured, and were up to 98 ms apart; that machine's was the furthest ahead.
With each record moved by its clock's offset, there was no violation even at a skew of 2 ms. The later runs measured the offsets after each record, and were judged in that way at 10 ms.

## The table

Cells are the three runs in order. *Stolen* is the most that a surviving metadata server lost, and a machine of stores, in percent. Percentiles are the median over the twelve machines.

| | saves a second | p50 / p99, s | the latest save, s | the longest recorded call, s | stolen |
|---|--:|--:|--:|--:|--:|
| 60 mounts, one writer each | 1,452; 2,122; 1,675 | 0.04 / 0.10; 0.02 / 0.06; 0.03 / 0.09 | 0.3 | | 41, 38; 11, 10; 22, 15 |
| 600 mounts, likewise | 6,793; 7,488; 7,291 | 0.08 / 0.29; 0.06 / 0.27; 0.07 / 0.35 | 2.3; 1.0; 1.0 | | 43, 36; 7, 45; 9, 13 |
| a burst of 201,600, and a site dies | 9,115; 9,377; 7,344 | 0.3 / 4.7; 1.2 / 4.1; 5.6 / 10.1 | 6.5; 5.7; **12.9** | **6.3;** 3.8; **10.7** | 18, 29; 1, 12; 15, 43 |
| 4,800 writers of 32 KiB while it is away | 5,821; 6,128; 5,670 | 0.5 / 3.6; 0.5 / 3.4; 0.5 / 3.5 | 8.7; 9.7; 9.0 | | 13, 14; 2, 15; 1, 52 |
| it returns under 1,980 a second | | 0.09 / 2.7; 0.05 / 0.41; 0.09 / **11.3** | 8.2; 2.1; **17.5** | 4.0; 1.6; **9.2** | 21, 39; 1, 9; 19, 61 |
| a storm of 480 files, and the primary's site dies | | 10 / 23; 9 / 20; 10 / 21 | 23.7; 20.6; 21.1 | 2.3; 3.3; **6.2** | 6, 17; 3, 9; 8, 12 |
| ... its bystanders | | 0.03 / 1.3; 0.04 / 1.3; 0.04 / 1.4 | 1.9; 2.0; 2.1 | | |

The returning site lacked 267,000, 281,000 and 291,000 files, and had them all 54, 39 and 77 s after its start. In 681, beside starved stores, it copied under 2% in a minute.
In the three storms, far stores were called silent twice, never and never, against about 80 times in each of 681's.

## What stands in the way

- **A starved machine of stores at a lone site.** The others were then only half busy. Each upload needs two of the four machines, and the client still waits for one that it has chosen wrongly. What the longest calls waited for was not traced.
- **4,800 writers of 32 KiB at one site** have saves of 9 s, with or without such a machine. Those stores were 70% busy. That was not traced either.
- The second site was not brought back after the storm, and only the link between the sites was capped.
