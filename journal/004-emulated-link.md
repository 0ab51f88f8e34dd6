# 4. The emulated link is a TCP relay

*2027-01-04.*

`twinfs up` must show a 9 ms, lossy, shared link on one machine, with no root.

## Options

- **netem, or TUN devices in network namespaces.** Real TCP would react to real loss. Both need privileges, so they
  were not tried.
- **A delay inside each process's connections.** No extra hop, but processes cannot share one queue, and a paused
  process would hold back bytes that had already left it. Reasoned, not measured.
- **A relay in the `up` process.** Chosen. A dialer sends one short header and then speaks TLS to its real peer.

## Timers

The test asks for a 9 ms round trip, on a 32-core virtual machine that had other work.

| sleep | least | median |
|---|---|---|
| Go's timers | 9.96 ms | 10.48 ms |
| a timerfd for each flow, read through Go's poller | 9.13 ms | 9.16 ms |

An idle Go process waits for timers in whole milliseconds, but wakes at once for a descriptor. We do not subtract the
0.15 ms that remains, so the link is never faster than asked. The flows have since come to [share their timers](bugs/X1221-the-link-ran-out-of-descriptors.md).

One connection carried 2.4 GB/s uncapped, and 256 connections 46,000 one-byte messages a second, of the 57,000 that
their round trips allow (`go test -bench . ./internal/testing/lab/link`).

## Rate and loss are models

Each direction has one first-in, first-out queue, 30 ms deep. A flow that finds it full stops reading, and TCP passes
that back to the sender. With eight bulk flows on a 2 ms link, another connection's round trip was 34 ms. A cap of
80 Mbit/s gave four flows 78.4 in all.

A relay cannot drop bytes, so it charges what a loss costs: the stream is held up for 1.25 round trips (2 if nothing
follows, and 200 ms more if the retransmission is lost), and the flow's window shrinks to 0.7 and grows by one packet
a round trip. Packets are 9,000-byte frames. At 1% and 9 ms one flow gets 17 MB/s, 1.4 times Reno's formula.

## What it gets wrong

- There is no slow start, and acknowledgements are never lost.
- In a one-way cut the other direction keeps flowing. Real TCP would stall that too, once its window was spent.
- On heal, held bytes arrive at once. Real TCP would wait for its next retransmission.

So figures for loss and for recovery from cuts should be confirmed on separate machines.
