# X4403. gRPC sets `TCP_USER_TIMEOUT`

- **Found by:** reading gRPC 1.85. A server with a keep-alive gives that option to each `*net.TCPConn` that it accepts (`http2_server.go`, line 245). [74](../074-pauses-after-a-heal.md) had rejected it. Dialers have no keep-alive, and so were spared.
- **Showed:** a client stopped reading while a metadata server's transport had much to send. Its connection ended after 15.5 s.
- **Fix:** gRPC is given a wrapper in place of the socket. The same connection then lasted 55.0 s, until the keep-alive ended it, as it does any paused client's. At a store that takes 20 s, by reading.
- **Test:** `TestX4403...` in `transport`, which read 15,000 ms from the socket before.
