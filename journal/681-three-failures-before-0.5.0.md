# 681. The three failures before 0.5.0

## The question

The three failures last ran at 1,005 nodes [on 0.3.0](320-three-failures-on-the-release.md), and two of those records were of one mount. Do they pass on this build, with records from several mounts on several machines?
So many nodes [do not fit on one machine](280-three-failures-at-a-thousand-nodes.md), so this needs the same 25.

## The answer

**Nothing was lost, and no promise was broken in 262,954 recorded calls.** No save failed. At the end of each of two runs, all of its files were read back, every byte, from the site that had lost power and returned, alone: 716,958 and 563,673.

**But the grid was slower than in 320.** A burst's longest save took 21 s, against 3.1, and 600 mounts saved about a third as many files a second. Beside starved stores, a catch-up all but stopped.
0.3.0 was not run on these hosts, so how much of that is the code's is not known.

## How it ran

22fac3f81 ran through `test/scale/machine.sh` on machines laid out as in 280: 400 stores, 50 to a machine of 8 cores, and 600 mounts at a centre, 9 ms from each site. A site was cut off, and lost power a second later.

In the first run, one machine of stores at each site often had 58 to 71% stolen. And its storm killed the wrong site: a starved primary had handed the lease back, 5 s after a switchover.
So it was all run again on other hosts, in the order storm, return, burst. There no machine of stores lost over 12%, but the primary lost a third until the storm's fault.

| | flags of `bench rank`, on each mount |
|---|---|
| one writer each | `--workers 1 --limit 15s`, with files of 4 KiB |
| the burst | `--files 336 --rate 16.7`, which is 10,000 a second. Each is timed from when it was due. Entry 320 did not record its flags |
| while a site is away; its return | `--size 32KiB`, with `--files 300` and then 200; `--rate 3.3 --limit 80s`. The site starts 10 s in |
| the storm, on 100 mounts; bystanders, on 40 | `--workers 4 --files 5 --least-size 4MiB --size 32MiB`, with 1 Gbit/s each way between the sites; `--rate 3.3 --limit 60s` |

Each failure has two records: eight mounts of one machine, and one mount on each of the twelve, judged with a skew of 50 ms. The judge excused only the single-site mark.

## The table

Cells are the first run, and then the second. *Stolen* is the most that a metadata server lost, and a machine of stores, in percent.

| | saved | took, s | p50 / p99, s | the longest, s | in 320 | stolen | calls judged |
|---|--:|--:|--:|--:|--:|--:|--:|
| 60 mounts, one writer each | 35,329; 25,597 | 15 | 0.024 / 0.05; 0.030 / 0.10 | 0.1; 0.5 | 40,426 saved | 8, 58; 32, 9 | |
| 600 mounts, likewise | **66,015; 49,656** | 15 | 0.10 / 0.63; 0.09 / 1.2 | 1.5; 2.4 | 180,164 saved | 37, 71; 33, 8 | |
| a burst, and the primary's site dies 8 s in | 201,600 | 28.7; 30.6 | 4.3 / 14.4; 4.4 / 12.6 | **21.2; 21.9** | 3.1 s | 15, 70; 6, 12 | 24,538; 26,228 |
| 4,800 writers while a site is away | 180,000; 120,000 | 27.7; 16.3 | 0.39 / 2.8; 0.43 / 3.1 | 7.6; 7.9 | 3.5 s | 5, 24; 21, 5 | |
| it returns under 1,980 saves a second | 158,400 | 80 | 0.10 / **4.2;** 0.05 / 0.44 | 12.8; 2.5 | 0.47 s | 20, 68; 7, 12 | 49,988; 77,797 |
| a storm: the other site dies 15 s in; the primary's, 20 s in | 500 | 57.4; 23.1 | 13.5 / 55; 9.5 / 23 | 57.3; 23.1 | 21.7 s | 16, 67; 36, 10 | 34,490; 49,913 |
| ... its bystanders | 7,920 | 60 | 0.044 / 2.9; 0.043 / 1.4 | 3.5; 2.0 | 1.9 s | | |

The first run also has 67,194 files from a repeat of the 600 mounts, of which 235 began too late to take part. Its rate is left out.

## What stands in the way

- **After the burst's failover the grid is slow for ten seconds.** No file ended for 3.1 and 3.4 s. Of that, 1.4 s passed between the new primary's election and its going single-site; both times the dead site had a server that had been left out.
  It then saved only 2,700 to 7,600 a second for seven seconds or more, of the 10,000 that fell due, and reached 10,000 to 13,000 later. So most of the 21 s is a backlog.
  But single recorded calls took up to 9.3 s, **which misses the target of 5.** In the second run the surviving stores' machines were two thirds busy, and the primary's 43%, over the whole phase. The slow start was not traced; new connections between 200 stores are the suspect.
- **600 mounts made 4,300 and 3,200 saves a second,** against 11,970, though no server's machine was over 54% busy. Either the stores or the primary were starved each time. In the second run the rate fell from 6,500 to 2,500 within the phase. It was not traced.
- **The return.** In the second run, 163,500 files were copied within 34 s of the site's start, and live saves' p99 was 1.0 s in its first ten seconds. In the first, [under 2% were copied in a minute](bugs/X4933-starved-stores-hold-up-a-catch-up.md), and the rest only once the load had ended.
- **In both storms the far stores [kept falling silent](bugs/X4934-far-stores-fall-silent-in-a-storm.md).** In the first, the last files took 40 s more after the fault. The starved machine of stores went on receiving long after one of its neighbours had finished, as if its uploads were not moved.

A site that died was brought back only once in each run. Only the link between the sites was capped.
