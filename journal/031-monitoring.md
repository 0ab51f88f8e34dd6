# 31. Monitoring a grid without slowing it

*2027-01-04.*

**Journal lag.** We must show that the far journal is never over 50 ms behind. A gauge that is read at each scrape
cannot: it sees one instant in fifteen seconds. Lag is a sawtooth whose peaks come just before acknowledgements, and
the primary already dates each uncommitted record to find stalls. So the server asks the replica for the lag before it
hands over each acknowledgement, and keeps a histogram and a recent maximum. The protocol core gained one getter. The
first reading surprised us: 124 ms on an idle new grid, and 105 ms for the near follower. It came at start-up, where
an epoch's first record can wait for the next beat. We left it in rather than filter what we measure.

**Cost.** Counters for each kind and outcome are looked up once, so a request costs a map look-up by type and an atomic
add, and a save a clock reading and a histogram too. All else is read at the scrape. Reasoned, not measured.

**Bytes on the link.** A server cannot tell where a client is: an administrator's credential names no site. The end
that dials always knows, so it counts both directions. gRPC's statistics handlers would allocate for each message and
miss TLS's overhead; a counter under TLS does neither.

**Where the console gets its figures.** It could scrape every node, but that needs a thousand open ports and as many
requests a second. Instead stores add their link bytes to the heartbeat, and the primary's status carries totals, from
which the console makes rates. The price is that clients' own crossings are in Prometheus but not in the plot.

**The console's login.** Client certificates would match the rest of the grid, but are painful to install in a
browser. A form needs sessions and cookies. The console changes nothing, so HTTP's basic scheme over TLS is enough, and
Prometheus speaks it. We demand a long password in place of a lock-out, which anyone could use against the operators.

**The audit log is not in the journal.** There it would be replicated and exactly once. But refusals and forced
promotions happen when nothing can be committed, and a stranger must not be able to cause commits. So each server
keeps files, with acts and refusals apart so that one cannot push out the other.

**Stopping.** A primary used to wait a whole lease for followers to return their read leases, even when all were being
stopped. A lease that is not returned runs out just as soon without the primary, so it now waits four beats.
