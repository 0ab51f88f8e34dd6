# X443. In the root of a mount that cannot see its callers, a link can still fail with ENOENT (open)

- **Found by** a tester of [X202](X202-a-link-refused-for-a-false-count.md)'s fix.
- **Shows:** As X202, for an open file that is changing elsewhere, and has just lost another name in the mount's root. Nothing is changed, and a later try succeeds.
- **Cause:** The child that would open the file for the mount looks up a name in the root, which the removal has locked.
- **Not fixed:** Nothing was built. `open_by_handle_at` needs no lock, but needs privilege and a descriptor of the mount.
- **Test:** `TestX443...`, in `test/posix`, expected to fail.
