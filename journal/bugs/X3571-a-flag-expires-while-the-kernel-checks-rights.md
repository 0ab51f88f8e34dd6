# X3571. A flag expires while the kernel checks rights

- **Found by:** independent testing of the mounts.
- **Class:** wrong answer.
- **Promise:** the flag of a `stat` can be asked for in the same thread's next call, within a second.
- **Showed:** at a cut-off site, `stat` gave an old size. The site's metadata servers were paused, the thread asked for the flag 0.1 s after its `stat`, and the cut healed 1.5 s later. The flag was 0. With 0.3.0's defaults it is 1. Three heals with no pause did not show it.
- **Cause:** only `beginLookup` stops an untold flag's clock. Now that the kernel checks permissions, a path begins with a `GETATTR` of its first directory, and that is the request which waits.
- **Fix:** the clock also stops during requests for attributes and ACLs.
- **Test:** `TestX3571...`
