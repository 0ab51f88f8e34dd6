# KJ2. The safety net missed a file that an old disk had hidden

- **Found by** a review of [the journal](../140-the-safety-net.md).
- **Showed:** a server was put back on a disk from before a file was saved. The file was then removed, and not kept.
- **Cause:** an absence was taken to begin when the server was last in sync. An old disk shows a state from long before that.
- **Fix:** a primary that meets a whole journal without records that every server once had takes any file to have been missed.
- **Test:** `TestKJ2TheSafetyNetKeepsWhatAnOldDiskMayHaveHidden`.
- **Not covered:** a removal that reaches the primary before that server does.
- **Followed by:** [X3615](X3615-the-net-misses-a-removal-that-comes-before-an-old-disk.md).
