# X1162. Appends still moved under `sendfile`, if the file was open for reading and writing

- **Found by** a tester of [X1098](X1098-a-read-dropped-appends.md)'s fix, with which it came.
- **Showed:** as [X1087](X1087-a-follower-read-appends-that-then-moved.md), for any read through the page cache.
- **Cause:** that fix left out files that could be mapped, to avoid a wait.
- **Fix:** it does not.
- **Cost:** if two mounts both append to such a file and read it through the page cache, a call can wait for a lease to lapse. The longest seen took 1.2 s, against 0.25 s.
- **Test:** `TestX1162...` in `test`.
