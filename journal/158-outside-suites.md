# 158. Outside suites

These runs are of release 0.2.0 or earlier, when reads bypassed the page cache. They have not been repeated since.

Run on commit 31694a07, but for xfstests and `ls -f`, which are older than [the fixes since release 0.1.0](../CHANGELOG.md). They ran as root on Linux 7.3, all at once on one busy machine, with the servers' disks on `tmpfs`. They are not in this repository.

| suite | on | result |
|---|---|---|
| [pjdfstest](https://github.com/pjd/pjdfstest), `prove -r tests` | the far site's mount, `--rtt 0` | all 238 files and 8,798 checks pass; none is left out |
| xfstests, the 633 of `generic` in the group `quick`, with a scratch mount, on 1e7980d | the far site's mounts, made by `mount.fuse.twinfs`, `--rtt 0` | 168 pass, 446 do not apply, and 19 fail: see below |
| [IOR](https://github.com/hpc/ior), `-w -W -r -R -C`, with POSIX, MPIIO and HDF5 | six mounts, two at each site and two at a centre, at 9 ms and at `--rtt 0` | 36 runs at each with no error: both of Open MPI's implementations, collective and independent, shared files and one for each rank. `IOR_FAKE_TASK_PER_NODES=1` makes each rank check what another mount wrote |
| fsx from [xfstests](https://github.com/kdave/xfstests), with `mmap` and holes, half the runs with `-c 50`, kept from dropping the kernel's caches | both sites, `--rtt 0` | 1,000,000 operations, as 16 runs of 62,500 with different seeds, and 100,000 with `--page-cache`; 50,000 through the page cache, as before Linux 6.6; 25,000 with `--write-behind`; 55,000 by `O_DIRECT`, AIO or `io_uring`; no error |
| `ls -f` of 1,000,000 entries, on an earlier build | the far site's mount, `--rtt 0` | 3.3 s; the mount's memory peaked at 63 MiB |

The xfstests that fail:

| they need | tests |
|---|---|
| devices, set-ID programs or file capabilities, which a mount does not grant | 184, 306, 434, 633, 688 |
| file handles that outlive the kernel's cache | 426, 467, 477, 756, 777 |
| `atime`; space set aside by `fallocate`; `/proc/locks` | 003; 213, 568; 504 |
| to change `fs.protected_*` under a running mount, which reads them as it starts; and to turn `protected_hardlinks` off | 597, 598 |
| holes of whole blocks: it measures a block of two bytes, and then seeks beyond the end | 490 |
| to raise `ulimit -f`, which the test machine forbade | 394, 564 |
