# S2: a store with no byte free deleted nothing after a failover

- **Found by** the review of 0f0cbb5.
- **Seen:** files were deleted, and the store's space never came back.
- **Cause:** every order first logged its epoch, which needs room.
- **Fix:** with no room, the epoch is raised in memory, and logged with the next order that finds some. A restart cannot let an older order in, since orders to delete name the incarnation.
- **Test:** `TestS2AStoreWithNoByteFreeStillDeletesAfterAFailover`.
- **Cost:** none.
