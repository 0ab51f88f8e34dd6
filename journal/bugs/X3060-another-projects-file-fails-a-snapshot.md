# X3060. Another project's hard-linked file makes `snapshot create` fail

- **Found by:** independent testing of confirmations.
- **Class:** other promise.
- **Promise:** one file that cannot be copied holds up no other.
- **Showed:** a site returned with full stores. A snapshot of a project that was wholly at both sites failed with "outcome unknown", and named the inode and size of another project's file. It succeeds in 0.3.0.
- **Cause:** `MayBeInSnapshotOf`, new in 6dfbbd49, chooses every file of the grid that has two links. So the command also waits for all of those in any catch-up.
- **Fix:** `Vouched.InSnapshot` chooses only files that had a name in the project, or counted against it.
- **Test:** `TestX3060ASnapshotWaitsForNoFileThatItLacks`.
