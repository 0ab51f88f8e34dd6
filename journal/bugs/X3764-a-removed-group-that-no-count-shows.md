# X3764. A removed group that no count shows

- **Found by:** a review of the fix of [X3626](KJ25-a-group-that-0.2.0-removed.md).
- **Shows:** as that, if only ACLs, the trash or snapshots name the group, or if the uid has at least as many files.
- **Cause:** the fix goes by the quotas' counts, which know nothing of those.
- **Open.** To find them takes a scan of every inode and image at each `user add --uid`. That was not built.
- **Test:** `TestX3764...`, which is expected to fail.
- **Tried:** see [entry 427](../427-four-short-attempts-at-old-ways-in.md).
