# X3635. A copy whose token is revoked leaves half a tree

- **Found by:** a review of what [A27](A27-a-copy-outlasts-its-token.md) left.
- **Shows:** If a token is revoked during its WebDAV `COPY` of a tree, a `.twinfs-*.partial` directory stays.
- **Cause:** A gateway has no rights of its own with which to remove it.
- **Open.** No fix has been tried. One that might do: have the primary remove such a tree when its session ends.
- **Test:** `TestX3635...`, which is expected to fail.
