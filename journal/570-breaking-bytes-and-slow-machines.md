# 570. Breaking the path of bytes and the slow machines

*2027-01-10.* A reader who wrote neither series ([475](475-bytes-at-the-networks-speed.md), [455](455-slow-machines.md)) tried to break their merge, and checked the tests that they changed.

**No loss, wrong byte, race or hang was found.** The merge had one fault, found by reading: a store [no longer timed its large uploads](bugs/X4540-streams-were-not-timed.md), so it declined none.

## What was run

Six writers saved files of 1 byte to 45 MiB through four mounts, two of them at a centre. Sizes lay around each threshold, and half of the files were then patched. Each was read back through a mount drawn at random.
About every eight seconds a store was killed, paused, hung, filled, failed or slowed, or a path was cut. Disks were in memory, and the eight cores were shared with other work.

| grid | files | then | result |
|---|--:|---|---|
| the merge, 150 s | 1,443 | `fsck`; the 72 that were kept, read with each site killed in turn | no error. Stores had about 50 sockets and 200 MB |
| with the race detector and a relay, 200 s | 112 | the 72, read at the centre | no error and no race. It was starved: the slowest save took 67 s |
| 0.4.0 with a relay: new mounts, then half of the servers, the rest under load, and `finish-upgrade` under load. Its lab cannot slow a store | 707 | `fsck`; 282, read with each site killed in turn | no error |

The tests of `store`, `storeclient`, `unsaved` and `blockcache` passed under the race detector. With the judge mended as below, seeds 1 to 32 passed, and 1 to 28 on a later merge.

## A suspicion that did not show

A store holds at most 256 MiB of one user's unread bytes. Lanes bring parts out of order, so later parts could fill that while the next waits. The store would then cut the connection after 3 s, which costs only time.
One user opened 64, 80 or 128 files about half a second apart, to get wide first windows, and then wrote 24 MiB to each at once over 400 Mbit/s. By the link's count no blob crossed twice, and the job took as long as with 0.4.0.

Her slowest small save meanwhile took 3.3, 1.2 and 3.2 s. With 0.4.0, at 64 and 128 files, it took 1.6 and 0.5. Those are single runs on a busy machine, and the difference is not explained. A lane that stalls at that limit was not tried.

## The changed tests and judges

| change | verdict |
|---|---|
| `excuseLosses` | Right to excuse seed 25, but **looser:** it could excuse a real loss too. [Mended](bugs/X4541-a-fault-excused-an-earlier-deletion.md) |
| X4430 | The judge's fault, as was thought. A unit test shows the miss, and it is [fixed](bugs/X4430-pieces-in-compressed-tables.md). Both mends together take 5% of seed 6's processor time |
| X1123's test | **Weak, before and after.** With the fix taken out, 0.4.0's failed once in two runs, and the new one passed its one run. The removed stores were still running. They are now stopped, and it failed four times of four |
| Y1's and Y4's | As strict. Both fail with their fix taken out |
| `saveplan`'s | As strict. The rows that changed or went are the rules that changed. An abandoned Go save, which the pinned rows stood for, has its own test |
| the table's shares | As strict. Every fault is still in one share, with the same judge. A slow sync in the simulation still waits before its bytes are safe |
| the calm phase | As strict. It ends a fault that only the new test inflicts |
| 89a242ee, ext4 in place of tmpfs | As strict. The acts and the judge are the same, and it and the forced case pass on ext4. Where `/var/tmp` is a tmpfs, the forced case should fail and so say why |

Neither series fixed a bug that the known issues list.

## Not tried

Starved servers and the pages of range leases were only read. Nor were real TCP's settings, thousands of clients' lanes, or disks that are not memory tried.
