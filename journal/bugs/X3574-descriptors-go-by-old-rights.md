# X3574. Descriptors go by old rights

- **Found by:** independent testing of the mounts.
- **Class:** wrong answer.
- **Promise:** several mounts give the answers of one local disk.
- **Showed:** after another machine had changed an open file's ACL, `fgetxattr` gave the old one, until an `fstat`. After its `chown`, the new owner's `fchmod` gave `EPERM`. 0.3.0's defaults do neither.
- **Cause:** with `default_permissions` and `FUSE_POSIX_ACL`, now the default, the kernel caches ACLs, and judges a change of attributes by its copy of the owner. A call by descriptor refreshes neither.
- **Fix:** the kernel is made to forget each ACL of an open file or directory: see [405](../405-no-one-rule-for-permissions.md). That leaves `O_PATH` (X3731). The `EPERM` is X3395.
- **Test:** `TestX3574...`
