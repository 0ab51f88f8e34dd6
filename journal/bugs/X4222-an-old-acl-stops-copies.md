# X4222. An old ACL stops copies

- **Found by:** independent testing of X4001's fix, which caused it.
- **Promise:** this release opens every earlier release's disks (CHANGELOG.md), and 507 means that room is short (gateway.md).
- **Showed:** 0.3.0 saved an ACL of 512 entries, and copied its file. After the upgrade `twinfs cp` could not fetch that file, and a `sync` of its tree stopped with "no space left". A WebDAV or S3 copy got 507.
  With such a default ACL, `twinfs cp` could put nothing into the directory.
- **Cause:** `acl.Parse` has the limit for new ACLs, and `internal/access/treecopy` also reads stored ones with it. A copy stops altogether at `ENOSPC`. `idmap` and the S3 gateway's folders call it too, which was not tried.
- **Fix:** X4001's fix is undone. Reading old ACLs by a wider limit would not do, since a copy must also set them.
- **Test:** `TestX4222...` in `meta/namespace/acl`.
