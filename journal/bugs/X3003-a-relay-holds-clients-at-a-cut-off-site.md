# X3003. A relay holds its clients at a cut-off site

- **Found by** independent testing of the core.
- **Class:** other promise.
- **Promise:** a client goes on when it loses its path to a site, if it has another relay or a route.
- **Showed:** one of a centre's two relays lost its path to Northgate when the link was cut. The other relay and the direct route still reached the lease holder. A mount that was using the first got `EROFS` and old contents for as long as the cut lasted. If that relay is killed, the mount goes on.
- **Cause:** a relay passes its check if it reaches any metadata server (`server.Ready`, `access/relaynode/metrics.go`), and the judge (`net/relay/judge.go`) leaves only a relay that is silent. Southmere's answers keep this one heard, so Northgate is never dialled another way.
- **Fix:** a node that gives no byte through the present relay is tried through the others, and directly. See [386](../386-ways-round-to-the-stores.md).
- **Test:** `TestX3003...` in `test`.
