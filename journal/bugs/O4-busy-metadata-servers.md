# O4 = O15: busy metadata servers were taken for dead ones

- **Found by** the review of 0f0cbb5.
- **Showed:** a new client got `EIO` after 4 s and `EROFS` after 5 s from servers that were only slow to come to its connection. CI met that too, and `EROFS` during a slow restore or election.
- **Cause:** only a whole message counted as a sign of life. The servers' own limiter keeps a client waiting for 3 s and then turns it away, and the client came straight back.
- **Fix:** the transport reports a refusal and an accepted connection (`transport.Pulse`), and a client that is turned away backs off for up to 4 s.
  A refusal proves life, so changes wait until 9 s after the last. An accepted connection does not, since a hung process looks the same: it lets reads that no server can answer wait for 30 s.
  Changes also wait until 9 s after the earliest that the fault can have struck, if three servers are in reach, or one is being restored, or a new client is still in the queues.
- **Tests:** `TestO4...` in `test` and in `metaclient`; `TestO15AJobThatStartsOnBusyMetadataServersIsOnlySlow`.
- **Cost:** in those cases `EROFS` comes up to 4 s later, still within 10 s of the fault. If every server in reach hangs, reads fail after 30 s, and not 2 to 4.
- **Left:** a change still gets `EROFS` if no server gives any proof of life for 9 s. That cannot be told from a hang, for which `EROFS` is promised in 10.
- **Later:** clients are no longer turned away, but [keep their places](X260-a-crowd-that-keeps-redialling.md), and changes wait [only for a primary](X262-a-crowded-server-at-a-cut-off-site.md).
- **Failed first:** waiting only for servers that had never spoken. 433 of 1,000 clients were greeted, and then met the same long queue.
