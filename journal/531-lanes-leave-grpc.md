# 531. Lanes leave gRPC

*2027-01-10.* A profile of one written stream put about 3 of its 10.7 processor-seconds a GB in gRPC, copies and wakings. Much of that has stayed: [journal 537](537-where-the-bytes-stand.md) has the gain, which is about a tenth.
HTTP/2 cuts a part of 256 KiB into 16 frames. Each is copied into the write buffer, read into a buffer of its own, announced to the handler on a channel, and copied again.

| design | |
|---|---|
| Larger frames | They need a fork of gRPC, and an earlier trial gained 3% by them |
| A bare connection, lent to one transfer at a time | The fewest wakings. But a read of 1 MiB would hold it for a round trip, so a client would need dozens. Queueing reads on it would let one user's wait for the link stop another's |
| **The same calls, with a frame for each whole message** | Built. `transport.Lane` gives generated clients and handlers the interfaces that they had, so the store's rules did not change |

A lane has the same handshake, screening, signs of life, and limits on a peer's connections, calls and bytes. A call has a window, and can be cancelled without closing the connection.
A part is encrypted from where it lies, and decrypted into the buffer that goes to the hasher, the disk and the next store.

- **One goroutine writes.** A sender that wrote for itself would spare a waking, but could not be interrupted in mid-frame. A hung store would then hold it for 5 s, and not 1.5.
- **A lane is ready only once the server has answered a ping,** since in TLS 1.3 the server judges last.
- **Until protocol 7 is retired there are no lanes,** so large reads then share one connection. So do transfers that have not yet earned any.
- The kernel's TLS would spare a copy and has quicker AES. The test machines' kernels lack it, and Go does not give out the keys.
