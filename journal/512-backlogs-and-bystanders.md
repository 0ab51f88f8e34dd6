# 512. A failover's backlog, and a shared file's bystander

*2027-01-10.* Both were left unmeasured, or wrongly measured, by [455](455-slow-machines.md). Each is three runs on a machine of 32 cores, with disks in memory, at 9 ms. Every byte was read back.

## The primary dies at half of its full rate

Each metadata server had two cores, and twelve mounts at a centre shared the other 24 with the stores. The full rate was that of a job of 30,000 files, all due within 2 s.
Then `twinfs-test bench slow --kill --own --size 4KiB --workers 1024 --dirs 192 --limit 7s` ran at half of that.

| files a second | the pause, s | p99 of the files that fell due in each second, ms | healthy p99 |
|--:|--:|---|--:|
| 5,859 | 1.78 | 1,856, 1,474, 1,662, 1,118, 616, 86, 33 | 76 |
| 5,576 | 1.85 | 2,517, 1,992, 1,405, 816, 260, 34, 54 | 89 |
| 6,147 | 1.74 | 1,820, 1,311, 809, 1,109, 520, 40, 45 | 118 |

Latency is back to normal at some time in the fifth second, so **2.2 to 3.3 s after the pause's end.** The goal is 3 s, and these figures cannot tell whether it is met. On 41 machines it was 14 s.
At half of the full rate a backlog takes as long to clear as it took to build, so the floor is 1.8 s. No older build ran beside these.

**Renewals were given no way round the queue.** Of all files in these runs, 94 to 95% were made under a hold, counting each directory's first and those that met the pause. So holds did not lapse under a backlog of 2 s.
A stream's word about leases is handled before its requests, and never enters the sequencer. The 10% that was seen on 41 machines was on a starved primary, which now [hands over](458-starved-servers.md).

## 48 mounts write one file

[457](457-searching-range-leases.md) guessed that the bystander lost processors, and not the sequencer. So the ranks' mounts were given 12 cores of their own, and her mount, the primary and the emulated link four each.
`twinfs-test bench shared-file --limit 8s`:

| her saves a second, alone | beside the ranks | her loss; the goal is under 10% | ranks' MB/s, of 5.1 offered |
|--:|--:|--:|--:|
| 2,633 | 2,401 | 8.8% | 3.5 |
| 2,785 | 2,448 | 12.1% | 3.7 |
| 2,746 | 2,463 | 10.3% | 3.7 |

**The goal is missed,** narrowly, and at less than the full load. A record's write had a p99 of 180 to 205 ms, against 25 in entry 457. Whether that is the ranks' fewer cores or a later change is not known.
She is 64 writers that each wait, so a tenth of her rate is 2.5 ms a save. The followers, the stores and the benchmark's own process are still shared.
With the link on the ranks' cores, and much time stolen, she lost 30%.

**A job's later runs are now charged** to its person. A change that waited for a recall had been charged only for the run that wrote nothing. These ranks cause few recalls, so it should gain nothing here.

**Left.** Each reply still has all of its lease's ranges, and each request reads that lease whole twice. A request still costs a key or two for each other writer of the file.
