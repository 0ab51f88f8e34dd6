# 74. Pauses around a cut: TCP's retransmission back-off, and a flapping path

*2027-01-05.*

## Five seconds after a heal
On separate machines, saves paused for up to 5.3 s just after a cut had healed. The lab never showed it, because its link is a relay that
acknowledges what it holds. So the nodes were run on loopback addresses in a network namespace, with nftables dropping the packets
between two sites, and four programs at each site saving and reading through a mount. That showed it at once.

TCP doubles its wait after each lost retransmission, and sends nothing new meanwhile. A store's connection to the other site is idle while that site is
out. The far end sends a keep-alive into the cut, and backs off. After the heal the site rejoins over new connections, and the first save uses the old one. Its
request gets through, and the reply waits behind the keep-alive. The store answers pings on a spare connection, so it is not passed over. The save
waits until the kernel tries again, or until the client gives the connection up after 5 s. This account is from reading the code, and fits the figures; no packets were traced.

Options, of which only the last was built:
1. **Give up silent connections sooner.** A paused or starved peer would lose them too.
2. **`TCP_USER_TIMEOUT`** also ends a connection whose peer is merely not reading, as on a full link.
3. **`TCP_RTO_MAX_MS`** caps the wait at a second, and is just right. It needs Linux 6.15.
4. **Ask the kernel,** twice a second and only while something is unacknowledged, how many retransmissions in a row have failed, and reset the
   connection at three. Only a broken path does that. Both ends look, since either may be the one that backed off.

Seconds from the heal until the slowest call returned, one trial each:

| length of the cut | 3.3 | 4 | 9 | 12 | 13 | 14 | 15 | 18 | 13, and from the witness too |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| before | 2.2 | 2.9 | 4.8 | 4.9 | 5.2 | 1.8 | 2.6 | 0.6 | 4.9 |
| after | 0.9 | 1.1 | 0.4 | 0.6 | 0.3 | 0.6 | 0.2 | 0.5 | 0.2 |

What is left is mostly the second between a new connection's attempts. The price is that a cut of two seconds now ends
uploads that are crossing it, which start again. A cut that long already parts the sites.

## Thirteen seconds when the witness changed sides
The first guess was an election that stalled. It does not: in the simulation, for a swap at every moment around the drop, the site that now has the witness
saves within 5 s, unless the witness has logged its drop. Then read-only is right.

The pause was at the client. To move the witness in the lab is to heal and cut again, so the link is up for some milliseconds. A `close` that had waited 5 s
saw the primary, finished nothing, and began its 7 s afresh: 12.0 to 12.2 s in all. Real paths flap too.

1. **Carry the time already waited over a short return.** But a change that was sent again may begin for 4 s more, and cannot be failed before then. A late glimpse would still give 12 s.
2. **A deadline for each call.** A `close` is several calls, and a long one may rightly live through several failovers.
3. **Do not believe a glimpse.** Chosen. A server that comes within reach more than 3 s into an outage counts as primary once it has stayed 300 ms. Until
   then it gets no change, and no fresh echo. A failover among servers that were in reach all along does not wait.

The same stories now end in a refusal after 6.5 to 7.0 s. With a glimpse at 2.5 s, which is believed, it took 9.6 s, within the 10 s that is promised.
A return that lasts over 300 ms and still finishes nothing does start the wait again.
