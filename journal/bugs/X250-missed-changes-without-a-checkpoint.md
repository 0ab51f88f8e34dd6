# X250. A server took changes that its site had missed from its neighbour, and kept no checkpoint

**Found by** a developer, while working on related bugs.

**Showed.** By reading, and then in the protocol simulation. A site was cut off again just as one server began to catch up, before it had marked anything as committed.
Its neighbour took those records as a `Tail` (X125). With no checkpoint, it would give `EIO` for files that it could have served, once the first server had failed.

**Cause.** X122's checkpoint is kept before commits are fetched, and here there were none to fetch.

**Fix.** A server that has committed nothing since its newest checkpoint offers only the records up to that checkpoint. [X1003](X1003-a-second-checkpoint-let-missed-changes-pass.md) was what was left.

**Tests.** `TestX250...`, in `internal/testing/sim` and `internal/meta/metadb`. The first shows that the records pass; the `EIO` itself was not reproduced.

**Cost.** If a server rejoins with nothing to catch up on, and the very next save is confirmed as the site is cut off, a neighbour that was away does not learn of that save.
