# KL73. Servers do not check revocations among themselves

- **Found by** a review of the manual's limits.
- **Showed.** `credential revoke meta/NAME` succeeded, and that credential could still do anything.
- **Cause.** Revocations are in the metadata. The witness has none, and a voter needs the others before it can know that its own is current.
  What shuts a voter out is `node replace`, as that is the authority's signed word, which every node can check.
- **Fix.** The command refuses to revoke a voter's credential, and names `node replace`, unless that has just been run.
- **Test.** `TestKL73...` in `cmd/twinfs`.
- **Left.** A store checks grants with the key that seals them, so its thief can forge them until that key is changed. Signing each grant would cost every open a signature. That was not built.
- **Still open:** [X3623](X3623-a-stores-thief-can-forge-grants.md).
