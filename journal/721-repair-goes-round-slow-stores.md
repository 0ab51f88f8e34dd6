# 721. Repair goes round slow stores

**Problem.** Beside starved stores, [a catch-up all but stopped](bugs/X4933-starved-stores-hold-up-a-catch-up.md). A batch of 256 copies ends with its slowest, and draws on many stores, so a slow one was in nearly every batch.
The throttle took that for choking, and allowed one batch at a time. In the lab the slow source was marked as such all along, but repair's reads took no notice of marks.

| option | |
|---|---|
| Let the throttle ignore slow batches | They would pile up at the slow store, and a grid that does choke would have no guard. Not built |
| An order for each source, or a time for each copy | The first is 256 commands for a batch at 400 stores. The second cannot tell a slow source from its slow partner. Not built |
| **Go by [the marks](455-slow-machines.md)** | Chosen |

- A blob is read from a prompt store before a marked one of the same site. A single-site file has two, so with a quarter marked, one blob in sixteen has no choice.
- A marked store takes a copy only if no other will.
- The blobs that have no choice are left to a second walk through the queue, which has its own batches and throttle. It hands back whatever no longer needs a slow store.

## Measured

    twinfs up --stores 4
    twinfs-test bench catchup --files 40000 --size 16KiB --workers 256 --live-size 16KiB --live-mbit 30
    twinfs lab slow northgate-store1 --disk-rate 1MiB     # once 10,000 files are saved
    twinfs lab slow southmere-store1 --disk-rate 1MiB     # once saves are two-site again

The builds ran in turn on four cores of a busy machine. Both disks were given their speed back after 30 s, or when all was copied.

| single-site files left after about | 6 s | 12 s | 28 s | all copied | live p99, ms |
|---|--:|--:|--:|--:|--:|
| before | 38,976 | 38,976 | 36,672 | | |
| before | 38,720 | 36,672 | 29,504 | | 41 |
| after | 31,296 | 0 | | **13 s** | 70 |
| after | 768 | 256 | | **16 s** | 47 |

The first run was stopped at its time limit. The second sped up after 28 s, which was not traced. The last three read back every byte. With no slow store these cores copy about 5,400 files a second, so they would need 7 s.

**Wrong guess.** `--stolen 0.95` on the same two stores cost only a sixth of the rate. A store that is stopped for 10 ms at a time, and has little to do, still answers within a second. So the lab showed this with slow disks, and not with theft.

## Left

- **Until a store is marked, it holds the catch-up as before.** That took about 4 to 10 s here. A target is judged by live saves' puts.
- Nothing is marked before `twinfs finish-upgrade`, or where most of a site's stores are slow.
- Whether the starved stores of the run at 1,005 nodes were marked is not known, and that run was not repeated.
