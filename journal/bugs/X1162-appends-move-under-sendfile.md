# X1162. Appends still moved under `sendfile` or a mapping

- **Found by** a tester of [X1098](X1098-a-read-dropped-appends.md)'s fix, and again by one of [X1163](X1163-a-read-ended-at-the-old-size.md)'s.
- **Showed:** as [X1087](X1087-a-follower-read-appends-that-then-moved.md), with no fault.
- **Cause:** these send nothing but a request for pages, and those fixes took no lease for some such requests, and then for any.
- **Fix:** each takes it.
- **Cost:** if two mounts both append to a file and map it, a call can wait for a lease to lapse. The longest seen took 1.2 s, against 0.25 s.
- **Left:** [X1164](X1164-sendfile-ends-at-the-old-size.md).
- **Test:** `TestX1162...` in `test`.
