# 386. Ways round a cut path to a store

Four bugs had one shape: two processes could not reach each other, though a third reached both (X3003, X3005, X3006, X3007).

| option | outcome |
|---|---|
| Move the lease to a server that hears the stores | Reasoned only. It needs a new rule in the election, and does nothing for a client's path. |
| Drop the site whose stores are cut off | Reasoned only. It takes 30 s, and gives up two sites for one broken path. |
| **Forward the connection, as [229](229-a-way-round-a-cut-path.md) does to the primary** | Chosen. Nothing above TLS changes. |

`relay.Detours` lies beneath a dialer. When a connection ends without a byte from its node, it pings the node by other ways every 2 s. It moves only if one answers and the usual path still does not, and returns after three pings in a row.
The search is in the background: in line, it would slow each redial after an ordinary cut.

| who | to | through | if |
|---|---|---|---|
| a store | the primary | a follower | as a client would |
| a metadata server, or a store | a store | a server at either's site | the store is listed as up, or is a keeper |
| a client | a store | a server at the store's site | it reaches that site's servers and none of its stores, and none is crowded |
| a centre's client | any node | another relay, or directly | always |

Voters are never forwarded to one another. Servers are forwarded only once the upgrade is finished, since a primary of 0.3.0 would list as up a store that it cannot reach.

The first version wrapped each connection to see its first byte. That would have hidden the socket from the transport, which tunes it. The handshake now tells.
