# X2041: load alone moved clients between relays

- **Found by** `twinfs-test bench hot-file`, at its full size.
- **Showed:** an `open` failed, and the stores sent each block many times. With 300 clients on four cores, relays were left 1,434 times, and a file of 48 MiB drew 410 MiB.
- **Cause:** one answer from another relay was enough to leave a silent one, and a starved client hears each at random times. A handshake that a relay's end cut short then counted against the server, so reads stopped waiting for it.
- **Fix:** the other relay must pass four checks in a row during the silence, and the wait grows to 3 s if any relay has lately been late. The same run then left none, and drew 54 MiB. A relay's end says nothing of the server.
- **Tests:** `TestX2041...`.
