# X3731. A path descriptor shows an old ACL

- **Found by:** the fix of X3574, as what that leaves.
- **Shows:** as X3574, for `getxattr` of `/proc/self/fd/N`, where `N` has `O_PATH`. By the code, so does a descriptor of an earlier version, or one whose truncating open crossed a change of mode (X3741).
- **Cause:** the mount is not told of an `O_PATH` descriptor, and the kernel keeps the ACL until a look-up or a stat.
- **Fix:** open. See [405](../405-no-one-rule-for-permissions.md).
- **Test:** `TestX3731...`
