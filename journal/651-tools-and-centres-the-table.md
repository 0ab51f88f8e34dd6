# 651. Tools and centres: each goal, and what stands in the way

*2027-01-10.*

Figures are by `test/hpc/measure.py` and `test/measure/centre.sh`, as an ordinary user at a centre, 9 ms from both sites, with disks in memory.
The grid and the job shared four cores of a busy machine. Each is from one run, unless several are given. A commit takes about 17 ms.

## Tools

| | at first | now | goal | |
|---|--:|--:|--:|---|
| `cp -a`, ms: 64 KiB; a byte more | 37; 106 | 37; 43 | no step | met in [540](540-tools-wait-only-for-their-commits.md) |
| `chmod -R`; `setfacl -R`; `cp -al`, ms | 48; 62; 43 | 19; 21; 21 | a commit | met |
| ... `setfacl -R` of files with ACLs; `cp -al` of linked files | 56; unmeasured | 20; 20 | a commit | met; the first took 31 until the change below |
| ... `chmod -R` of linked files | 39 | **39** | a commit | two questions of 9 ms each |
| 32 publish: in a shared directory; from `tmp/` | 20; 47 | **55; 60** | 280; 470 | [a commit under the kernel's lock](650-three-promises-restored.md) |
| 24 machines fill a directory: plainly; with a rename | | **not measured** | 10,000; 4,000 | by that floor, the second cannot pass 1,400 |
| 16 ranks delete | 36 | **60** | 500 | the same |
| a script's command, ms | 37 | 20 | a commit | met in 540 |
| PyTorch's rendezvous, s | 75 | 4.0; 4.2 | 5 | met |
| the longest wait for a `flock`, s | 9.1 | 2.4 | 3 | met |
| 100 SQLite queries, s | 6.8 | **6.7** | 0.5 | [404 commits](650-three-promises-restored.md); 0.08 in an immutable tree |
| uneven records, MB/s | 17 | **31 to 39** | 70 | the kernel's lock on the file |
| HDF5: write; read, s | 12.3; 8.1 | **5.7 to 7.1; 3.8 to 4.7** | 3; 2 | processors |
| a save that is written behind, and read, ms | 42 | 17 | a strict one's 16 | met in 540 |

**ACLs.** A regular file's ACL of up to 16 entries now comes with its attributes. So a listing has it, and `setfacl -R` asked 5 questions of 205 files, and not 205.

**Linked files.** `chmod -R` made 222 look-ups and 201 `stat`s for 205 files. A file with several names can change with no recall of its directory's watch, and each `chmod` ends the cached page that shows it.

**Uneven records.** A request should bring a range for each rank on the mount. It brought 2.6, with 4 ranks or with 16, and whether or not they computed between writes.
A count showed why: of the 15 writes that a request saw queued, 13 had their ranges already. A rank that has just written takes the file's lock again before the next has woken, and holds it while it asks.
The mount cannot make it yield without failing its write. Linux shares that lock only for writes that do not lengthen the file ([230's patch](patches/230-parallel-direct-writes.patch)).

Their slowest 1% was a fault of ours, [X4840](bugs/X4840-a-guess-takes-another-mounts-range.md), and not the fewer cores that [512](512-backlogs-and-bystanders.md) suspected.
With 12 ranks at 300 records a second it was 29 and 21 ms for the build of [457](457-searching-range-leases.md), 178 and 140 before the fix, and 34 and 28 after.

**HDF5.** The ranks make about 260,000 calls of 1 KiB. By `perf`, the whole run took 39 s of processor, on four cores that had 44 to give the job.
The ranks had 17% of it and twinfs 81%, with the grid's start; over half of that was in the kernel, most of all in waking threads. No function of ours had 2%.
Each rank's 40 requests for ranges add 0.7 s. Eight machines would share the rest, which was **not measured.**

## Centres

| 100,000 files, a second | before | now |
|---|--:|--:|
| `twinfs chmod -R`, as a yardstick; the machine was busier now | 13,600 | 9,700 |
| a first share | 12,000 | 9,800 |
| removing it | 8,000 | 10,900 |
| a second share | 5,800 | 9,400 |
| a share that changes nothing | 16,800 | 61,000 |

Each now costs what a `chmod` does, so whether it passes 10,000 depends on the cores that the whole grid shares. It was not run again on idle ones.

| a relay's processor, s for each GB of a 3 GB file; two runs each, in turn | before | now |
|---|--:|--:|
| as it is first fetched | 3.35; 3.09 | 2.89; 2.87 |
| from the disk, with no change of code | 1.40; 1.28 | 1.37; 1.31 |

The first fetch lost two copies and their garbage. Of what is left, 0.48 s is the write to the cache, by `dd` to the same file system. The second row took 0.86 to 0.98 on [idle cores](561-a-data-set-at-the-centre.md).

**A crowd.** Each reader is a `twinfs cat` with its own connections, and checks every byte of 200 MiB, which is 210 MB. There are two relays.

| readers | MB fetched from the sites | relays' s a GB |
|---|--:|--:|
| 8 | 210 | 1.44 |
| 48 | 245 | 1.35 |
| 100 | **421** | 1.61 |
| 100, at a lower priority than the relays | 210 | 1.72 |

So the centre fetches the file once while its relays have processors. If they are starved, each came to fetch all of it, presumably as readers turned to the next.
**1,000 readers were not measured,** and no time here means anything. By arithmetic they take 210 GB, and at least 280 s of the relays' processors.
Two relays of 100 Gb/s allow 8.4 s, so the goal of 12.6 s needs 11 cores in each.

**The simulation** gave relays disks, but hardly used them: a mount seldom asks for a block twice. No seed of 19 found a reader that believed a damaged block.
Now the disks rot, and a client with no cache rereads a file. `-plant relay-is-believed -faults relay-fails` fails in 8 seeds of 12, and 23 pass without the flaw.
