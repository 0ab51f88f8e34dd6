# A crowd of idle clients

`twinfs bench crowd` connects 10,000 clients and 1,000 stores. The first time, on one overloaded machine, the grid
went through three failovers while they connected, and four more after the primary was killed once and restarted.

## Handshakes

Go's scheduler has no priorities. Ten thousand handshakes were runnable at once, and a voter's gossip waited its turn
behind them for longer than the lease.

- **A port of their own for voters** does not help: the queue is for the processor.
- **Limit the accepted connections that are in handshake.** Then a peer that connects and says nothing holds a place.
- **Chosen:** a quarter of the processors may compute a key exchange. A turn starts when TLS's hello has arrived and
  ends before the next read or write. A server's hello says that it is a server, and joins a separate queue. A hello
  that has waited 3 s is dropped unanswered, since its dialer is about to give up.

A new primary also dialled every store in the same half second, to sweep it. The sweeps are now spread, at most 100 a
second.

## Chatter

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
would have been found within 5 s of the death. [docs/scale.md](../docs/scale.md) has the measurements.

## Later: a crowd in a failover's way

On 101 machines with 10,000 idle clients, a frozen primary paused saves for 2.6 s, where a small grid takes 1.8. The
logs put the difference in the election and the first commit. When a follower's lease ran out it told every client at
once, each of them pinged every server, and the voters' messages waited behind all that.

- **Tell only clients with a request waiting.** A client with nowhere to send its request has none waiting.
- **Have waiting clients poll.** A thousand stores would make a crowd of their own.
- **Chosen:** a client that has made a call lately says that it is *at work*, and is told at once. The others are told
  over as much as 2 s. The news is only advice, so its lateness cannot make an answer wrong. An idle client also waits
  up to 10 s between dials to a dead server, as long as it has a primary.

The pause became 2.0 to 2.1 s, in a build that had other changes too.

## Later: the cost of waking up

A profile of the idle primary had a third of its time in the scheduler, waking a processor for each message and timer.
Pings, heartbeats and watchdogs now fall on multiples of 50 ms of the wall clock (`wait.Floor`), and one wake-up serves
many. That helps less the more the clients' clocks and distances differ. What is left is flat: about 2,900 messages a second
through gRPC, for 10,000 clients. Pinging the standby by turns would halve that, but a client cut off from the primary alone
would then be refused after 13 s and not 10, so it was not done.

Seven tenths of the heap was read buffers, 64 KiB for each connection. A connection now gets one when it first needs it.

## Later: a crowd on the servers' own processors

With 10,000 clients and 1,000 stores sharing 12 busy cores with the servers, the grid failed over again and again, and
stayed overloaded. Part of that was a mistake made the same hour: each store connected to new partners whenever the list grew. With
that mended and the crowd under `nice`, at a higher load, the only failover was the one that was provoked, though most of
the crowd's stores counted as down. The two changes were not tried apart. Nothing inside a process can make up for its
getting no processor, so give metadata servers their own machines, or priority.

**Later.** The main cause was inside the process after all: see [a-crowd-on-the-same-processors](a-crowd-on-the-same-processors.md).
