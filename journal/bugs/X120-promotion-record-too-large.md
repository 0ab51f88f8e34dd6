# X120. The first record after a forced promotion grew with the number of sessions

**Found by** a tester of the first fixes.

**Showed.** By reading, and then in a test: the fix for M1 wrote a row for each session into one record. With some 200,000 of them no message could carry it, so no server could join the promoted one.

**Cause.** `EndAllSessions` rewrote every session. A restore's first record did the same.

**Fix.** It stores one number, up to which every session counts as ended. The usual chore clears them away, starting as the primary does.

**Test.** `TestX120AForcedPromotionEndsAnyNumberOfSessionsInASmallRecord`.

**Cost.** One more key is read to check a session. The key, `ge`, is new: a primary of release 0.1.0 that took over before the chore had finished would honour the sessions that were left.
