# Z7: fusermount3 -u succeeded, and a rename that was written behind was lost

- **Found by:** independent testing of the documented limits.
- **Showed:** the mount's process was killed after the unmount, during a failover.
- **Cause:** `umount(2)` sends no request, so only twinfs's own helper waited.
- **Fix:** the mount keeps an `O_PATH` descriptor of its root while a change is unsafe, so the unmount fails as busy. A lazy unmount still passes.
- **Test:** `TestZ7...`
- **Cost:** `fusermount3 -u` fails if it comes within a round trip of such a change.
- **Still open:** [X3611](X3611-a-lazy-unmount-succeeds-with-unsafe-changes.md).
