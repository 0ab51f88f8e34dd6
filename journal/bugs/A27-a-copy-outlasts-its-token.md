# A27. A `COPY` that outlasted its token hung, and left half a tree

- **Found by** independent testing of tokens.
- **Showed.** After 30 s it got 401 or 504, and a `.twinfs-*.partial` stayed.
- **Cause.** As A26. The clean-up used the same expired certificate.
- **Fix.** A tree's copy stops with 401 while the token still has time to remove it.
- **Test.** `TestA27...` in `test/access`.
- **Cost.** A copy has the token's time less a tenth and five seconds, and at least a third of it.
- **Left.** A token that is revoked in mid-copy leaves the partial tree, since a gateway has no rights of its own.
- **Still open:** [X3635](X3635-a-copy-whose-token-is-revoked-leaves-half-a-tree.md).
