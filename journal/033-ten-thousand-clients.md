# 33. Ten thousand clients: handshakes, idle connections and starved leases

*2027-01-04.*

## A crowd of idle clients (2027-01-04)

`twinfs bench crowd` connects 10,000 clients and 1,000 stores. The first time, on one overloaded machine, the grid
went through three failovers while they connected, and four more after the primary was killed once and restarted.

### Handshakes

Go's scheduler has no priorities. Ten thousand handshakes were runnable at once, and a voter's gossip waited its turn
behind them for longer than the lease.

- **A port of their own for voters** does not help: the queue is for the processor.
- **Limit the accepted connections that are in handshake.** Then a peer that connects and says nothing holds a place.
- **Chosen:** a quarter of the processors may compute a key exchange. A turn starts when TLS's hello has arrived and
  ends before the next read or write. A server's hello says that it is a server, and joins a separate queue. A hello
  that has waited 3 s is dropped unanswered, since its dialer is about to give up.

A new primary also dialled every store in the same half second, to sweep it. The sweeps are now spread, at most 100 a
second.

### Chatter

Nothing grew with the square of the grid, but each idle client cost too much. These rates are by arithmetic, for 10,000:

| at one server, each second | before | after |
|---|---|---|
| probes of quiet connections | 7,000 at a follower | 500 |
| timers to reassure clients that were waiting for nothing | 17,000 | 0 |
| keep-alives, at the primary | 5,600 | 1,400, if they hold no file |
| pings of the primary | 0 | 1,400 |

The ping cannot be rarer. An idle client must refuse changes at once from 10 s after a fault, yet wait 5 s for a
failover that began just before it asked. That leaves 5 s for the gap between pings and a ping's time-out together.

The price: an idle client's first read from a follower that died silently waits 1.2 s, where the dead connection
would have been found within 5 s of the death. [Entry 122](122-a-thousand-nodes.md#the-runs-of-earlier-builds) has the measurements.

### Later: a crowd in a failover's way

On 101 machines with 10,000 idle clients, a frozen primary paused saves for 2.6 s, where a small grid takes 1.8. The
logs put the difference in the election and the first commit. When a follower's lease ran out it told every client at
once, each of them pinged every server, and the voters' messages waited behind all that.

- **Tell only clients with a request waiting.** A client with nowhere to send its request has none waiting.
- **Have waiting clients poll.** A thousand stores would make a crowd of their own.
- **Chosen:** a client that has made a call lately says that it is *at work*, and is told at once. The others are told
  over as much as 2 s. The news is only advice, so its lateness cannot make an answer wrong. An idle client also waits
  up to 10 s between dials to a dead server, as long as it has a primary.

The pause became 2.0 to 2.1 s, in a build that had other changes too.

### Later: the cost of waking up

A profile of the idle primary had a third of its time in the scheduler, waking a processor for each message and timer.
Pings, heartbeats and watchdogs now fall on multiples of 50 ms of the wall clock (`wait.Floor`), and one wake-up serves
many. That helps less the more the clients' clocks and distances differ. What is left is flat: about 2,900 messages a second
through gRPC, for 10,000 clients. Pinging the standby by turns would halve that, but a client cut off from the primary alone
would then be refused after 13 s and not 10, so it was not done.

Seven tenths of the heap was read buffers, 64 KiB for each connection. A connection now gets one when it first needs it.

### Later: a crowd on the servers' own processors

With 10,000 clients and 1,000 stores sharing 12 busy cores with the servers, the grid failed over again and again, and
stayed overloaded. Part of that was a mistake made the same hour: each store connected to new partners whenever the list grew. With
that mended and the crowd under `nice`, at a higher load, the only failover was the one that was provoked, though most of
the crowd's stores counted as down. The two changes were not tried apart. Nothing inside a process can make up for its
getting no processor, so give metadata servers their own machines, or priority.

**Later.** The main cause was inside the process after all: see the next section, and [entry 127](127-a-crowd-and-the-lease.md).

## A crowd on the servers' own processors (2027-01-04)

With 10,000 clients and 1,000 stores on the grid's 8 cores, restarting a server moved the lease five more times. We had put
that down to the kernel's scheduler. All figures are single runs, on a machine whose other cores were busy.

### The cause

`GODEBUG=gctrace=1,schedtrace=250` showed a server's live heap going from 0.4 to 2.9 GB in six seconds, with four collections
and 10,000 goroutines runnable. gRPC takes a whole write buffer for the smallest reply, and yields before it sends. Ours
were 256 KiB. So a server that fell a little behind took one for every client, and collecting them put it further behind.

These were changed together, and no second failover was then seen on 8 cores or on 6:

- A metadata server's write buffers are 16 KiB. Saves and the journal are sent by the dialling end, which keeps 256.
- One goroutine tells the clients of a new standing. Closing a channel had woken them all, under the server's lock.
- An idle client that loses a server waits up to 2 s to redial, and 2 to 4 s to ping the rest. It hurries as soon as it has a
  call, or has had no primary for 3.5 s.

### On four cores it still fails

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

### Clients at work

For 30 s after a call, a client is told of a failover at once. Killing the primary just after the crowd had connected paused
writes for 3.5 and 3.7 s, and half a minute later for 2.3 at most. Telling the most recently active first might mend that. It was not tried.

### The idle primary

It went from 0.57 and 0.60 of a core to between 0.47 and 0.50. Windows of 10 s had shown 0.35 and 0.38, but so short a window can miss a collection, which
costs over a second. The gains were a [idle sweeper](060-many-stores-on-one-machine.md) in place of two timers for each connection, and the smaller buffers.
A client whose open files have not changed reports every 3.5 s, and not 1.75, so its locks outlast a cut of 26 s and not 28.

What is left is flat: about 100 µs for each of 4,000 messages a second.

- `GOMAXPROCS=2` took the old build from 0.59 to 0.43. It was not used, since a sudden load would start on two processors.
- A cache large enough to get huge pages gave 0.47, against 0.48.
- Answering pings beneath gRPC might save a fifth, but needs frames to be spliced into its stream. Reasoned, not built.
