# X3558. No failover if no store can write

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** every store's disk refuses writes. A file can be deleted, but not after the primary has been killed. Read-only disks stood in for a full ZFS, which was not tried.
- **Cause:** a membership takes effect only once half of a site's stores have recorded it.
- **Open.** [X1742](X1742-no-failover-onto-full-stores.md) cured it for file systems that write in place. Nothing else was tried.
- **Test:** `TestX3558...` in `test`.
- **Likewise (KJ46),** by reading, on any file system: a store of 0.2.0 whose disk has had no 8 KiB free since it was upgraded.
