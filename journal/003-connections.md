# 3. Connections: noticing silence, and what made gRPC faster

*2027-01-04.*

## Silence

A cut path or a paused peer resets nothing. Such a connection should be given up in seconds, but a busy machine or a
full link must not end a good one. These options were reasoned, not measured.

- **gRPC's client keepalive** cannot ping more often than every 10 s.
- **TCP keepalive and TCP_USER_TIMEOUT** are answered by the kernel of a paused peer, and by the emulated link.
- **Let the server ping, and time out at the client.** A server pings only when it has read nothing, so a client
  that sends steadily and gets no replies would drop a good connection.
- **Chosen:** after 1 s with nothing read, the client calls a method that no server has. gRPC's refusal is the sign
  of life. After 5 s the client closes the socket. It counts ticks and not the clock, so its own pause is not held
  against the peer; and a blocked write that moves on counts as life, since on a full link the probe waits behind
  the client's own data.

Failover does not wait for this. The layers above have their own, shorter limits.

## Throughput

`BenchmarkEcho` sends messages there and back on one stream over loopback. Three runs each, on a shared 32-core
machine, in MB/s each way:

| | 64 KiB messages | 1 MiB messages |
|---|---|---|
| gRPC's buffer pool | 409 to 422 | 647 to 677 |
| a pool with a class for each power of two | 535 to 568 | 477 to 550 |
| the same, without gathering TLS records (kept) | 486 to 620 | 538 to 683 |

gRPC's pool has nothing between 32 KiB and 1 MiB. Ours is faster for 64 KiB, which is the size that matters most
here, and no faster for 1 MiB.

A wrong guess: TLS makes a system call for each 16 KiB record, so we gathered a write's records into one call. It
gained nothing, in rate or in processor time (2.8 s against 2.3 to 2.9 s for the same work on two cores), and was removed.

**Later.** A probe each second was too much for ten thousand idle clients, so their quiet connections are probed far
less often: see [entry 33](033-ten-thousand-clients.md).

Long writes are now gathered after all, so that they can be sent while the next is encrypted: see [entry 54](054-large-file-throughput.md).

Both ends now also reset a connection on which TCP has backed off: see [entry 74](074-pauses-after-a-heal.md).
