# 229. A way round a cut path

*2027-01-08.*

**Problem.** A centre that lost its path to the primary's site was read-only, though the grid was whole and the centre could reach two servers that were in sync. Thirty centres have sixty paths to lose.
Contents already went round ([X1640](bugs/X1640-an-upload-had-one-first-hop.md)); changes did not.

| option | |
|---|---|
| Move the lease to the site that the centre reaches. | Another centre may have lost that one. One client's path would decide for everyone. |
| A follower takes changes, and passes them on in its own name. | The primary would have to believe a follower about who is calling. Echoes, withdrawals, leases and recalls all belong to a stream, and each would need a second form. |
| A separate relay at each site. | It works only where someone has set it up. |
| **A follower forwards the bytes of the client's own connection.** | The primary sees an ordinary client. Nothing in the protocol of changes or leases is new. |

**The server's side** is `net/relay`: one gRPC stream for each forwarded connection. A bare TCP preamble, as the emulated link has, would have been cheaper, but it would forward for anyone, and need a port of its own or a
peek ahead of TLS. The stream has the client's certificate and its account's limits already. The price is a second layer of TLS, on a path that is used only in a fault. The client names a node, never an address.
A follower forwards only to the primary whose read lease it holds. The onward connection takes a client's place in the server's room for descriptors.

**The client's side** keeps one stream for each server, and changes the path beneath it. A fifth connection beside the four was the first plan. But then two streams would speak for one primary,
and every rule that picks a server, or counts them, would need to know.

- It goes round only if a follower names a primary whose *whole site* is silent, and that has not lately said that it is crowded. A primary that is dead or busy has a neighbour that answers. Otherwise each slow moment would bring it ten thousand more handshakes.
  So a client that loses its path to the primary's machine alone is still read-only. It reports its open files through a follower, as before.
- It moves only once a ping has come back through the detour.
- It returns after three pings in a row on the direct path, a second apart. It lets its changes in flight finish, and gives back its cache lease, so nobody waits for that. Each move empties the cache.
- Stores take no detour. The primary would list as up a store that it cannot reach.

**Measured** at 9 ms on a busy machine, as the time of the first save of 1 MiB after each event, on two mounts that prefer different sites. One run.

| event | seconds |
|---|---|
| the cut | 3.3, 2.3 |
| a mount starts during the cut | 2.6 |
| the forwarding server hangs | 2.0 to 2.9 |
| the primary dies, and its neighbour takes over | 2.3 |

The first includes 1.5 s in which the mount gives up that site's stores.

**Checked** by `centre-path-cut` in the table of faults, which cuts either way or both, from each site in turn. The simulation allows it a pause of 5 s. A quarter of all seeds now have a mount at a centre, whatever their faults.
