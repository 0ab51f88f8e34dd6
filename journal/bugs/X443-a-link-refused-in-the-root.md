# X443. In the root of a mount that cannot see its callers, a link could still fail with ENOENT

- **Found by** a tester of [X202](X202-a-link-refused-for-a-false-count.md)'s fix.
- **Shows:** As X202, for an open file that is changing elsewhere, and has just lost another name in the mount's root. Nothing is changed, and a later try succeeds.
- **Cause:** The child that would open the file for the mount looks up a name in the root, which the removal has locked.
- **Fix:** The child opens the very name that is being removed (`findLeaving`). The kernel has that and the names above it cached, and checks those without locking any directory. The mount answers from its own tables.
- **Test:** `TestX443...`, in `test/posix`, also for a rename out of the root.
- **Cost:** Such a removal starts two processes, as it did in other directories.
