# 269. The cost of a request

*2027-01-08.*

**Problem.** With every answer in the mount's memory, `ls -lR` took 160 times as long as on a local disk. It makes 28,700 requests for Python's library, 23,900 of them look-ups. A small file takes about 15.

**The floor.** A file system that does nothing, on the same transport, took 60 to 97 µs for a look-up on a quiet virtual machine of 32 cores. In a profile, the mount's handlers took
about 6 µs a request, allocation 1 of those, and the write of the reply 6. The rest is two wakings of an idle processor: the mount's, and then the caller's. So I did not trim the handlers, which could gain a few per cent.

**Chosen.** After a reply, the mount polls for up to 150 µs (`device/poll.go`). It does so only while four in five requests come that soon and fewer than four are in progress. It yields the processor at each look,
and rests if another thread takes it. This replaces [105](105-write-behind.md)'s polling, which was unconditional but only for mounts that write behind.
Go's poller watches an epoll descriptor in place of `/dev/fuse`, and only while the mount sleeps (`device/bell.go`), so that a request wakes no idle thread. I did not time polling without that. It may be why polling lost in [092](092-kernel-caches.md).

Three runs each, in turn, on that machine, at a centre:

| | before | the bell alone | polling that never yields | **polling** |
|---|---|---|---|---|
| small files again, a second | 944, 1,012, 1,117 | 980, 982, 1,109 | 1,396, 1,550, 1,382 | 1,985, 1,750, 1,945 |
| Python again, times local | 7.2, 6.9, 6.7 | 8.8, 5.7, 5.8 | 4.6, 3.7, 4.2 | 3.8, 4.3, 3.9 |
| `ls -lR`: first, s | 2.58, 2.61, 2.51 | 2.44, 2.46, 2.28 | 1.36, 1.29, 1.59 | 1.18, 1.35, 1.11 |
| again, times local | 121, 194, 169 | 274, 160, 184 | 52, 64, 63 | 61, 47, 63 |
| doing nothing, µs (nine runs) | | 60 to 97 | | 30 to 56 |

**Cost.** A mount uses most of one processor while one program keeps it busy, where it used about 0.6, for half as long. It never polls with fewer than four processors.

**What stops it.** One waking is left, at about 33 µs here. Fifteen requests at that price are 2,000 files a second. Fewer requests need [the kernel to keep names](271-no-name-can-be-lent.md).

## Not built

When a busy machine happened to run both on one core, `ls -lR` took 15 µs a request. Two designs would arrange that.

- *Replying from the caller's core at `SCHED_IDLE`,* so that the kernel takes that core for idle. It needs privilege and a read of `/proc`, and on a full machine it would starve a thread of Go's runtime.
- *FUSE over io_uring* (Linux 6.14, and off by default), which has a queue for each core. From the kernel's `fs/fuse/dev_uring.c`, and not from runs:
  1. Only a reply's commit fetches a queued request; registering an entry does not. If a core's entries are all waiting for a lock, the unlock can queue behind them for ever, though more entries are added.
     The cure is a request of the mount's own from that very core, where a cpuset may not let it run.
  2. An entry's next request is delivered by the thread that committed it. So a handler that waits must either keep a thread, or have been handed to another, which is the waking that was to be spared.
  3. There is no order between queues. The mount relies on reading a release before any later request, and on `Drain`. Both would need a barrier across all cores.

  Each has a cure, but together they are a second scheduler, for a gain of at most two times over polling, on kernels that few centres run.
