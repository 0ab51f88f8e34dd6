# A crowd of idle clients

`twinfs bench crowd` connects 10,000 clients and 1,000 stores. The first time, on one overloaded machine, the grid
went through three failovers while they connected, and four more after the primary was killed once and restarted.

## Handshakes

Go's scheduler has no priorities. Ten thousand handshakes were runnable at once, and a voter's gossip waited its turn
behind them for longer than the lease.

- **A port of their own for voters** does not help: the queue is for the processor.
- **Limit the accepted connections that are in handshake.** Then a peer that connects and says nothing holds a place.
- **Chosen:** a quarter of the processors may compute a key exchange. A turn starts when the hello has arrived and ends
  before the next read or write. Servers say so in the hello and have their own queue. A hello that has waited 3 s is
  dropped unanswered, since its dialer is about to give up.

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
failover that began just before it asked. That leaves 5 s for the gap and the time-out together.

The price: an idle client's first read from a follower that died silently waits 1.2 s, where the dead connection
would have been found within 5 s of the death. [docs/scale.md](../docs/scale.md) has the measurements.
