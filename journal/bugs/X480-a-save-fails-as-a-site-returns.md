# X480. A save got `EIO` just as the other site came back

**Found by** the simulation, in `site-rolls-back`.

- **Showed.** A site lost power for 2.5 s, and rejoined while an append was being committed. The append failed with "no store at northgate can take a copy", though all three had registered.
- **Cause.** The primary has such a save copied to the site that has joined. Its own connections to those stores had yet to be made again, and it gave up after four tries in one second.
- **Fix.** It waits for a store to come within reach as long as it waits for one to register, 5 s.
- **Cost.** If no store at a site is in reach, a save that needs repair to copy there fails after 5 s, not 1 s.
- **Test.** `TestX480...` in `internal/meta/repair`.
