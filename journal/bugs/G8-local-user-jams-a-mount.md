# G8: a local user with no account hangs a centre's mount

- **Found by** the review of 0f0cbb5.
- **Showed:** one request of 2 KB to the agent's socket stopped every user's changes for ten minutes.
- **Cause:** the agent passed on unknown fields. A server ends the stream at one that is a protobuf group, and the mount sent it again on each new stream.
- **Fix:** the agent discards unknown fields at every depth, so only what this build would itself encode is sent.
- **Test:** `TestG8ALocalUserCannotStopASharedMount`, which also sends every kind of request empty.
- **Cost:** none.
