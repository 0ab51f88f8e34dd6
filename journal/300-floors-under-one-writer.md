# 300. The floors under one writer's goals

*2027-01-08.*

**Problem.** A small save takes 1.33, 1.30 and 1.84 trips, for goals of 1.25, 1.25 and 1.8. About 1 ms less for each commit would meet those, and come near the tools' goals.

**One save of 12 kB beside the primary,** from the system calls of every process, on four busy cores. Tracing slows it a little.

| step, beyond the link's 9 ms | ms |
|---|--:|
| the kernel's requests, until the mount has sent the save | 0.66 |
| the primary runs the rules, and sends the record | 0.46 |
| the emulated link's own reads, timers and writes, both ways | 0.33 |
| the slower far server wakes, and writes its journal | 0.60 |
| its sync | 0.54 |
| its acknowledgement | 0.06 |
| the primary commits, and replies | 0.31 |
| the mount answers the close | 0.26 |
| in all | 3.2 |

There is one sync on the path, and no timer. The goal allows 2.25 ms.

**Tried, for nothing,** in pairs, on a quiet machine of 32 cores. Trips beside the primary, in three runs; the host was busy in the last.

| | small | 2 MiB |
|---|---|---|
| as it is | 1.33, 1.33, 1.34 | 3.73, 3.66, 3.91 |
| timer slack of 1 µs for 200; a store starts write-back every 256 KiB, for 2 MiB | 1.40, 1.34, 1.38 | 3.73, 3.53, 3.70 |
| two processors for a metadata server, for eight; eight for a mount that is uploading, for one | 1.36, 1.38, 1.36 | 3.61, 3.69, 4.15 |

**The wrong guess** was the slack. Go sleeps 3 µs before it steals a goroutine, which the slack can stretch to 200, and several steps took about that long.

What is left is to run a lone commit on the thread that read it, in each of three programs. That would be a second path through the sequencer, the journal and gRPC. Not built.

## Written behind

The same machine, from a centre, in trips a file. No goal is met, and nothing was changed.

| | three runs | goal | floor, at today's 1.84 trips a commit |
|---|---|--:|---|
| `cp -a` | 2.02, 2.05, 2.00 | 1.85 | 1.84: one close |
| `tar x` | 1.95, 1.95, 1.93 | 1.85 | 1.84 |
| `rsync -a` | 3.98, 3.92, 3.94 | 3.8 | 3.68: two commits |
| `rm -rf` | 0.33, 0.34, 0.34 | 0.2 | none for a file; its 50 trips for 19 directories were not traced |

**Seen, and left.** Just after a directory is delegated, paths that pass through it missed the cache: ten `mkdir`s took 0.12 s, against 0.03 s once they hit.

Threads that `fsync` one file are still held to about one commit at a time by [the kernel's lock](230-threads-that-fsync-one-file.md): 1 / 16.6 ms, or 60 a second. They were not timed again, and nor were `twinfs cp` and `sync`.
