# X3820. A server that had not used a store found the way round to it late

- **Found by:** reading the fix of [X3594](X3594-a-site-dies-while-the-primary-goes-round.md).
- **Showed:** in a test of one server's calls, the first call to a keeper behind a cut was never answered. On a grid it was not seen.
- **Cause:** a way round was ready only if the primary had lately failed to dial that store. An idle primary, or a follower that takes over, has not.
- **Fix:** a call that has no answer after 0.3 s is repeated through the neighbour, and then through the other servers. The keepers' `Detours` and `Scout` are deleted.
- **Test:** `TestX3820...` in `meta`. X3594's story, on network namespaces, still passes.
- **Cost:** a store that is slow to write is asked up to four times.
