# 68. Every connection agrees on a version

*2027-01-05.*

## The problem
Two builds that sealed grants differently shared a grid. Programs got "Permission denied", and `twinfs status` said that all was well.
Nothing on a connection said which build was at either end.

## Options (reasoned, except the last)
1. **A field in each service's first message.** There are ten services, and the next would forget it.
2. **A header on every call.** The server can refuse, but a dialer cannot tell that an old server has ignored it until that has acted.
3. **A greeting after the handshake.** It costs a round trip, and a build without it sees garbage.
4. **ALPN, in the TLS handshake.** Chosen. The dialer offers each version in its range and the server takes the newest that it shares. It is in one place,
   covers every kind of connection, and costs nothing.

With no version in common, TLS would end the handshake with an alert, before either side knows who the other is. So the dialer makes two further offers,
"the server is newer" and "the server is older", and the handshake completes. The dialer then hangs up and can say which side to upgrade, and the
server can name the refused node or credential to `twinfs status`. ALPN is not encrypted, so the build's own version travels in gRPC's user-agent.

The metadata servers thereby know which nodes have called, and when. A gateway calls each of them once a second, which is how `status` knows that one is dead.
Probing a gateway's port from the command would have said only whether the operator's machine can reach it.

## Tried
Against a build from before versions, in both directions, with commands, a mount, a store, a metadata server, the witness and a gateway:

| | what is seen |
|---|---|
| new on an old grid | commands and the mount exit at once, naming the older server; nodes log the same. The old `status` calls those nodes down |
| old on a new grid | commands print why, and servers log it. `status` names each refused node and credential in its first lines |

**What stays unclear.** The old *mount* starts, and gives `EACCES` without logging the text. Its router shows the text of only one kind of refusal, and that is the
kind's errno. Any other kind would have left the old commands saying "out of reach". An old gateway calls nobody until it has a request, so it shows as down.
