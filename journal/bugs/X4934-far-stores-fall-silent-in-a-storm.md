# X4934. Far stores fall silent in a storm

- **Found by:** 400 writers of large files at a centre, with 1 Gbit/s between the sites, [at 1,005 nodes](../681-three-failures-before-0.5.0.md).
- **Showed,** in both runs: within 20 s, the primary logged `store is silent` 82 and 80 times, always of the other site's stores, which were running. Meanwhile `twinfs status` counted up to 3,647 files as being at one site.
  No save failed. When that site, or the primary's, then lost power, every confirmed file was read from the other. Entry 320's storm had no such count.
- **Cause:** [the link queued each machine apart](../711-silence-in-a-storm.md), so the pacer saw no queue. The stores' own queues overflowed, and TCP took seconds to get a heartbeat through.
- **Fixed:** while its heartbeat is late, a store sends word through a follower at its own site. The pacer is still blind to such queues.
- **Test:** `TestX4934AStoreWhoseHeartbeatsAreLostIsHeardThroughAFollower`.
