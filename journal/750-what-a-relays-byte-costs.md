# 750. What a relay's byte costs

*2027-01-10.*

**Problem.** A relay should serve a GB for 0.9 s of processor. It took [1.3 to 1.8 on 32 cores](601-single-changes-on-idle-cores.md), and a first fetch up to 7.6.
**It now takes 1.15 from memory, 1.3 from its disk and 1.4 in a crowd, so the goal is still missed.**

## The floor

A bare program sent 256 KiB at a time from memory, through `crypto/tls` and loopback, with one system call for each. It took 0.70, 0.74 and 0.86 s/GB, of which AES-GCM is 0.25.
Over loopback a sender also does some of its reader's work in the kernel. So the goal leaves 0.15 for all else, and reading a file takes about that.

A profile from memory, on four busy cores, had three quarters of the time in TLS and TCP: 28% in AES, 13% in copies into and out of TLS's records, and 32% in `write`.
The calls' own handling had a tenth, and the scheduler most of the rest.

## One change after another

By `test/measure/centre.sh relay`, on a quiet machine of 32 AMD cores, with disks in memory. The files had 400 and 1,500 MiB. Cells are s/GB: the median of three runs in turn, and the range.

| | from memory | from the disk | a first fetch | ... at the stores |
|---|--:|--:|--:|--:|
| before | 1.35 (1.30–1.56) | 1.54 (1.50–1.62) | 3.84 (3.82–7.51) | 3.50 (3.50–5.33) |
| a [lane](531-lanes-leave-grpc.md) to each client | **1.14** (1.13–1.20) | **1.39** (1.30–1.48) | **3.53** (3.49–3.54) | 3.45 (3.39–3.49) |
| lanes from the stores | 1.18 (1.14–1.18) | 1.38 (1.33–1.62) | 3.55 (3.21–3.59) | 3.51 (3.32–3.56) |
| blocks count their users, and their room is used again | 1.21 (1.05–1.35) | 1.32 (1.30–1.55) | **3.27** (3.05–3.41) | **3.20** (3.01–3.31) |
| huge pages and relaxed timers | 1.16 (1.13–1.25) | 1.34 (1.31–1.42) | **3.00** (2.98–3.16) | 3.08 (3.07–3.29) |
| *not kept:* [one processor at first](patches/750-one-processor.patch) | 1.02 (1.01–1.06) | 1.25 (1.19–1.26) | 2.98 (2.72–3.05) | 3.19 (3.07–3.19) |
| *not kept:* [a block's parts queue together](patches/750-parts-follow.patch) | 1.10 (1.05–1.13) | 1.25 (1.23–1.36) | 2.89 (2.86–3.24) | 3.10 (3.08–3.28) |

The last two were each added to the row for huge pages.

- **Lanes from the stores gained nothing here,** where no packet is lost. They stay because one connection [is slow under loss](478-lanes.md). That was not timed for a relay.
- **One processor** wakes no threads, but the first read of 400 MiB took 0.86 s for 0.73. A reader's time was put before the relay's.
- **Queuing parts together** would let a slow client's blocks wait outside the relay's bound on memory, for a gain within the noise.
- **The first fetch of 7.5** was the machine's first run, and the stores' cost rose with it. So 601's is probably a virtual machine's first touch of its memory, and no change of code. Its file of 3,000 MiB was not run again.

## One write for a part

All connections offered TCP 128 KiB at a time, so that a blocked write could show signs of life. A part and its TLS headers took three calls, the last for a few hundred bytes. A partial write shows life as well, so TCP is now offered everything.
This was another such machine. The crowd is 48 readers of 200 MiB and two relays, which fetched 210 MB in every run. The files of 27 MB were saved and read by `dd` at a centre with no relay, over the lab's link.

| s/GB, three runs in turn | before this entry | with the rows above | and one write |
|---|--:|--:|--:|
| a relay, from memory | | 1.19, 1.27, 1.19 | 1.11, 1.14, 1.15 |
| a relay, in the crowd | 2.03, 1.75, 1.71 | 1.54, 1.49, 1.41 | 1.40, 1.43, 1.40 |
| ... the crowd's seconds | 5.0, 3.6, 3.5 | 3.7, 3.2, 3.1 | 3.3, 3.2, 3.1 |
| 27 MB, mount and stores: saved | | 7.29, 7.42, 7.71 | 6.88, 7.41, 7.21 |
| ... read | | 2.88, 3.00, 3.24 | 3.01, 3.01, 2.75 |

So it spares a relay about 0.05, and the gain for saves is within the noise. The lab's link is not [631's rig](631-what-holds-the-bytes-back.md), so these are not to be set beside its 8.2 and 3.2.
The crowd's readers shared the machine with the relays. Whether that is why its bytes cost more was not measured.

## What is left

Only leaving `crypto/tls` would lower the floor: for the kernel's TLS, or for none, since the blocks are encrypted already. The second would show them to a reader whose right has been revoked. Neither was tried.
Readers and stores also take the SHA-256 of each leaf. BLAKE3 [would be cheaper](532-a-tree-hash.md), but changes what relays keep on their disks.

`twinfs-test bench readers` and [a driver](drivers/hot-file) can now time 1,000 readers on separate machines. For this entry they were only tried on one, with 20.
