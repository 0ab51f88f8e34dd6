# X1162. Appends can still move under `sendfile` or a mapping (open)

- **Found by** a tester of [X1098](X1098-a-read-dropped-appends.md)'s fix.
- **Shows:** as [X1087](X1087-a-follower-read-appends-that-then-moved.md), with no fault. By reading, so can a `read` through the page cache that stops short of the end, or races with an append.
- **Cause:** these send nothing but a request for pages.
- **Tried:** taking the lease for that request. The test passed, but the kernel had already taken the old size, which was [X1163](X1163-a-read-ended-at-the-old-size.md).
  Two mounts could also wait for each other's locked pages, for over a second. Saving the appends instead was X1098, and would meet the old size too.
- **Why it stays:** raising the size waits for the page that is being filled ([X526](X526-sendfile-misses-appends.md)).
- **Test:** `TestX1162...` in `test`, marked as a known bug.
