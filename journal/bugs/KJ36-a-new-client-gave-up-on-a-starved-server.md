# KJ36. A new client gave up on a starved server

- **Found by:** a review of the journal, in [85](../085-checking-changed-fault-tests.md).
- **Run:** `TestO4...`, in `test` and `metaclient`. They pass.
- **No change.** That entry is older than [O4](O4-busy-metadata-servers.md), since which a read waits 30 s for a server whose kernel takes the connection.
