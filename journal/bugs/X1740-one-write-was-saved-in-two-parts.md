# X1740. One write was saved in two parts

- **Showed:** in [the audit's](../182-auditing-after-0.2.0.md) load, a site died during one `pwrite` of 70,001 bytes with `O_SYNC`. It gave `EIO`, and the range stayed half new and half old for every reader. A killed mount did the same.
- **Cause:** `O_RDWR` descriptors had begun to use [the page cache](../154-the-page-cache-returns.md). The kernel then cuts a write after a partial page that it has not cached. `O_SYNC`, or another machine's write, got the first piece saved alone.
- **Fix:** reads and writes bypass the page cache again. Before Linux 6.6 they cannot, which is X1683.
- **Test:** the audit's story `a_mount_dies_in_the_middle_of_one_write`. Of 24 reads after a kill, 13 found a torn write before the fix, and none after it or on release 0.2.0.
