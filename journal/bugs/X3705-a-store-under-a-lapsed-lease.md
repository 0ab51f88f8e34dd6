# X3705. A store of what an outdated page shows is lost

- **Found by:** a review of the journal.
- **Showed:** a mount was frozen, and another machine changed a byte from `a` to `b`. A program then stored `a` through its mapping. `msync` succeeded, and the file kept `b`.
- **Cause:** only the bytes that differ from a page's twin count as stored.
- **Tried:** [saving dirty pages whole](../patches/402-whole-pages-after-a-lapse.patch) unless the lease is sure to be live, so that the primary refuses them. `msync` then gave `EIO`, and the test passed.
  But `TestX1760StoresAreKept` failed: stores beside another machine's write were dropped, though disjoint bytes are promised to survive.
- **Open.** The kernel writes back the same page whether or not that byte was stored. So any refusal of this case also drops stores that are to be saved.
- **Test:** `TestX3705...`, which is expected to fail.
