# X3006. A primary that reaches no store keeps the lease

- **Found by** independent testing of the core, with cuts between single machines.
- **Class:** other promise.
- **Promise:** the grid keeps serving when a network path dies, and the status says what is wrong.
- **Showed:** the primary's machine lost its path to all the stores, and kept those to the voters and clients. A minute later every save still gave `EIO`. The status said that the six stores were down, though the other three servers and all clients reached them. If the primary loses the voters too, saves go on.
- **Cause:** stores send heartbeats only straight to the primary, which takes silence for death (`verdict`, `meta/repair/watch.go`). `findStoreless` moves the lease only if the other site's stores are usable from here. Nothing asks whether a follower hears them.
- **Fix:** as for X3005. The lease stays where it is. See [386](../386-ways-round-to-the-stores.md).
- **Test:** `TestX3006StoresAndServersAreForwardedToOneAnother`.
- **Cost:** saves wait about 4 s, until the stores have gone round.
