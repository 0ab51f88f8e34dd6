# X4895. A revoked credential could list and release pins

- **Found by:** [a second tester](../671-breaking-relays-containers-and-atimes.md), before any release had it.
- **Showed:** a centre's revoked credential still got every pin's path from a relay. By the code it could also release them all.
- **Cause:** only stores and metadata servers know of revocations, and those requests reached neither.
- **Fix:** the relay asks a metadata server first. A run that has begun can still be charged for blocks, though it gets none.
- **Test:** `TestX4895...`.
