# 127. A crowd of caching clients must not cost the lease

*2027-01-05.*

**Problem.** With 10,000 clients that each cache 1,000 directories, the trial of a failover ended in an error, three times in three, and
[its text was not kept](084-cache-leases.md#a-hundred-mounts-and-ten-thousand). Run again, on a busy machine, it ended after as long, with `EROFS` for the trial's first `mkdir`. Before anything was killed, the grid had been through six epochs in a minute, and followers were dropped and listed again every few seconds.

## Overload, or a bug?

Both. After a failover every client lists its directory again, and goes on doing so until it has its callbacks and a cache lease. That is more work than
the servers can do at once, on any machine. But overload should only make clients wait. Here it took the write lease, and each failover started the work afresh.

The smaller case below fails in the same way: 5,000 clients, and servers with `GOMAXPROCS=2`. The machine was busy with other work, so `/proc/PID/task/*/schedstat` was
read too. The servers ran for 1.0 to 1.7 seconds in each second, so they were short of processors and not deprived of them. Five seconds of one's execution trace had:

| goroutines | runs | time running, s | wait in Go's run queue: p50, p90, ms |
|---|--:|--:|--:|
| readers, mostly listing | 2,668 | 2.3 | 0, 2 |
| senders of replies, and gRPC's writers under them | 138,701 | 3.7 | 91, 224 (the senders) |
| readers of sockets and streams | 45,555 | 1.6 | 151, 312 (of sockets) |

1. **4,000 to 6,500 goroutines were runnable at once.** Go's queue has no priorities, and a renewal of the lease goes through it several times at each end.
2. **Most of the work was not reads.** A waiting client gets a keep-alive every 200 ms. If that is a moment late, the client pings all four servers. So a server that
   falls behind is given more to do, in proportion to how many wait.
3. **Other reads shared a queue with the listings.** One that comes alone skips it, but not while reads are slow.

## Options

Each row adds to the one before, but for the third. The load average was between 70 and 450. Two primaries in a run is right, since one is killed.

| | runs | what happened |
|---|--:|---|
| as it was | 6 | 3 to 6 primaries; the trial never finished |
| senders pass a turnstile, at which every 64th yields | 3 | a few hundred runnable. One run had 5 primaries. One passed. One kept its lease, but the trial never finished |
| ... and so do the readers of streams (not kept) | 1 | 3 primaries, and `EROFS` |
| keep-alives stretch while over 1,000 clients wait, and clients are told so | 1 | the lease held, but readers took half the time, a turn at the turnstile came every few seconds, and the mount gave `EROFS` |
| every 512th yields, and readers yield after each read | 4 | 2 primaries each time, and the caches filled. A read took 15 s in one run; three were stopped after 70 s |
| listings have a queue of their own (chosen) | 3 | 2 primaries each time, and no call failed. The longest write took 2.0, 2.5 and 4.4 s, and the longest read 1.4, **13 and 19 s** |
| that queue is 16 times as long (not kept) | 3 | the same: 2.3 to 3.3 s, and 12 to 17 s |

The first and the fifth rows were run in turn, three times each. In the long reads the mount was waiting for plain look-ups, of which one read needs several.
The servers were at their limit until the caches had filled, which took 20 to 30 s.

An earlier try at [letting quiet connections in by lots](033-ten-thousand-clients.md#on-four-cores-it-still-fails) failed, probably because it left the senders, and the extra work, alone.
Not built: a process of its own for the voter, which would leave the journal's acknowledgements in the same queue; and revalidating a cache after a failover, which would spare the listings.

## Ten thousand still fail, on a starved machine

The chosen build was then run at full size, at a load average of about 300. **It lost the lease 7 times in one run and 10 in another,** and the trial could not start. In the second, each server ran for
about 1 second in each second, and its threads waited in the kernel's queue for 3. That is a core for 10,000 clients, which nothing here can make up for. In the first, the step with 2,500
clients had two failovers too, and a primary that got 0.6 of a core. The old build was not run beside these. **No run of 10,000 on an idle machine has been made since the change.**

## What it costs

The turnstile does nothing at a server with 1,000 clients or fewer, and keep-alives stretch only while more than that are waiting. Then they are up to a second apart, and a client that
has heard one takes up to 1.6 s longer to suspect a server that hangs. Stores do not pass the turnstile. Older clients ignore the new field, and ping as before.
