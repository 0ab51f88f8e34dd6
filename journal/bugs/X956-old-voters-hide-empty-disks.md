# X956. Voters of release 0.1.0 can still let three empty disks go on (open)

- **Found by** X955's fixer, by reading.
- **Shows:** what is left of [X955](X955-an-old-witness-hid-a-third-empty-disk.md). A stale site that was cut off, and has not restarted, can elect a primary with an empty witness of that release.
  An empty server of that release hides its disk as the witness did.
- **Cause:** such a voter catches up by its own rule, and then votes. A server's gossip does not show its release.
- **Done:** the old witness is doubted by voters that are recovering.
- **Left to try:** doubting it in elections too, and telling the voter each peer's protocol. A site that has all the changes would then also wait for an operator whenever the other's two servers came back empty.
- **Test:** `TestX956...` in `internal/cluster/membership`, expected to fail.
