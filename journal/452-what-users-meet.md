# 452. What users meet

Up to 0.3.0, every published figure was taken as root, with tuned TCP or none, and with no pause between saves. Users meet permission checks, Linux's default TCP settings, and pauses.

    go run ./cmd/twinfs-test figures users-one-writer users-flat-out

That adds one of the three at a time. [The benchmarks](../docs/benchmarks.md) have the medians.

## The runs

Three runs of each, with the conditions in turn, on a quiet machine of 32 cores (AMD EPYC, Linux 6.18). The servers and mounts were those of 581bf2df. Every file was read back, and right.
The host stole under 0.1% of the time from one writer's runs, and 1.2, 2.7 and 0.2% from the others. Tuned TCP had BBR. The default had Reno, since that machine allows only those two in a namespace. **CUBIC was not run.**

| one writer's p50, ms | root, tuned | a user, tuned | ... after 0.5 s | a user, default | ... after 0.5 s |
|---|--:|--:|--:|--:|--:|
| small file | 17.6, 17.2, 17.2 | 17.0, 17.2, 17.2 | 26.9, 27.2, 27.8 | 17.0, 16.5, 16.7 | 28.3, 26.9, 26.7 |
| 256 KiB | 27.5, 27.5, 27.5 | 28.0, 27.5, 28.3 | 28.0, 28.3, 28.3 | 33.5, 33.9, 34.6 | 82.1, 99.2, 99.2 |
| 2 MiB | 43.4, 35.2, 35.2 | 44.8, 32.5, 34.9 | 45.7, 33.5, 34.2 | 39.3, 39.3, 45.7 | 112.9, 152.2, 112.9 |

| | root, tuned | a user, tuned | a user, default |
|---|--:|--:|--:|
| 1,024 callers, saved a second | 7,551; 7,648; 8,594 | 11,609; 10,229; 11,758 | 10,614; 10,645; 11,587 |
| ... read | 11,107; 9,716; 11,859 | 14,285; 15,091; 16,509 | 14,575; 16,196; 16,216 |
| one stream, saved, MB/s | 472; 438; 473 | 460; 470; 441 | 284; 285; 287 |
| ... read | 614; 537; 589 | 604; 575; 606 | 480; 497; 507 |

## What each costs by itself

- **An ordinary user at a centre costs nothing here.** The guess was that she would be slower than root. Flat out she is half as fast again, probably because the kernel checks permissions too
  on [a shared mount with an administrator's credential](353-the-kernel-checks-permissions.md). A centre's mount with `--default-permissions` was not timed.
- **Default TCP** takes 38% off a stream's save, and 18% off its read. It adds 6 ms to 256 KiB, and nothing to a small file.
- **A pause with default TCP** triples the time of 256 KiB and of 2 MiB. With tuned TCP it costs those nothing, so the cause is the window that shrinks while a connection is idle.
- **A pause costs a small file one more round trip, whatever the TCP.** That was not expected. It happens on the lab's link too, where 7.4 of the 10 ms are in the stage *link*. Its cause was not found.

The load differs from that of the comparison with CephFS, so these figures do not say what 0.4.0 has lost since 0.3.0. The paused figures are medians of 15 files.
