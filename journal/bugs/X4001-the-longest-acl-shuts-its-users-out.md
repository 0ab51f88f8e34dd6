# X4001. The longest ACL shuts its users out

- **Found by:** independent testing of the core against each promise.
- **Promise:** an ACL may have 512 entries, and a longer one gives `ENOSPC` (security.md).
- **Showed:** a mount refuses 512 or more with `E2BIG`. `twinfs cp -a` saves 512, and a user whom the ACL names then gets `E2BIG` from `open`, on a mount whose kernel checks permissions.
- **Cause:** FUSE passes an ACL in one page, which holds 511 entries. `MaxEntries` in `internal/meta/namespace/acl/acl.go` is 512.
- **Open.** A limit of 511 was tried and undone: it stopped copies and syncs of files that 0.3.0 had saved ([X4222](X4222-an-old-acl-stops-copies.md)), which is worse.
  The kernel gives FUSE one page for an ACL, so a mount cannot pass more.
- **Test:** `test/finds/X4001-the-longest-acl-shuts-its-users-out.py`.
