# A crowd on the servers' own processors

With 10,000 clients and 1,000 stores on the grid's 8 cores, restarting a server moved the lease five more times. We had put
that down to the kernel's scheduler. All figures are single runs, on a machine whose other cores were busy.

## The cause

`GODEBUG=gctrace=1,schedtrace=250` showed a server's live heap going from 0.4 to 2.9 GB in six seconds, with four collections
and 10,000 goroutines runnable. gRPC takes a whole write buffer for the smallest reply, and yields before it sends. Ours
were 256 KiB. So a server that fell a little behind took one for every client, and collecting them put it further behind.

These were changed together, and no second failover was then seen on 8 cores or on 6:

- A metadata server's write buffers are 16 KiB. Saves and the journal are sent by the dialling end, which keeps 256.
- One goroutine tells the clients of a new standing. Closing a channel had woken them all, under the server's lock.
- An idle client that loses a server waits up to 2 s to redial, and 2 to 4 s to ping the rest. It hurries as soon as it has a
  call, or has had no primary for 3.5 s.

## On four cores it still fails

With every client holding a file, each server gets about half a core, and the lease is lost about every 10 s. The losses
seemed to come with the primary's collections, which then take 1 to 3 s. Two things were seen during them:

- **A timer was over 2 s late while others were on time.** By the runtime's source, a processor that the collector has taken runs
  no timers, and only an idle one would run them for it. So gossip from a peer now sets off a voter's tick if that is overdue.
  This was kept, though it did not cure the failure.
- **The queue for the processors took 0.5 to 1.5 s to pass,** and a lease's renewal passes it about four times. It was mostly
  readers that the network poller had woken.

**Built, and not kept:** an usher that let in quiet connections, accepts and handshakes 32 at a time, and the next lot only when it
had itself come through that queue. We also tried sizing the lots by the queue's delay, pacing the news for clients at work, and
rationing reassurances. Runs of 100 s reached epochs 6 to 11, against 11 without, and on 6 cores both were clean. A reader is
in the queue before it can be told to wait. The next thing to try is to keep quiet sockets in an epoll set of our own.

## Clients at work

For 30 s after a call, a client is told of a failover at once. Killing the primary just after the crowd had connected paused
writes for 3.5 and 3.7 s, and half a minute later for 2.3 at most. Telling the most recently active first might mend that. It was not tried.

## The idle primary

It went from 0.57 and 0.60 of a core to between 0.47 and 0.50. Windows of 10 s had shown 0.35 and 0.38, but so short a window can miss a collection, which
costs over a second. The gains were a [idle sweeper](many-stores-on-one-machine.md) in place of two timers for each connection, and the smaller buffers.
A client whose open files have not changed reports every 3.5 s, and not 1.75, so its locks outlast a cut of 26 s and not 28.

What is left is flat: about 100 µs for each of 4,000 messages a second.

- `GOMAXPROCS=2` took the old build from 0.59 to 0.43. It was not used, since a sudden load would start on two processors.
- A cache large enough to get huge pages gave 0.47, against 0.48.
- Answering pings beneath gRPC might save a fifth, but needs frames to be spliced into its stream. Reasoned, not built.
