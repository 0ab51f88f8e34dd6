# X130: a site that was short of room ended sessions that were only cut off

- **Found by** a tester of the first fixes.
- **Seen:** after a failover, a client that was cut off for 30 s lost its session, and so every open file, even those that nobody had touched.
- **Cause:** O9's fix ended a session to stop waiting for its first report. It also went on giving up later sessions after the room had come back, and took a full site that was away for a reason.
- **Fix:** the wait is waived for each session, which lives on until `session_autoclose`. Only stores that are up can make a site full.
- **Tests:** `TestX130ASilentSessionOutlivesTheWaitForItsReport`, `TestX130AFullSiteThatIsAwayEndsNoWait`.
- **Cost:** none. What such a client still lost is X401.
