# X3499. A deleted prefix cannot be restored in place

- **Found by:** independent testing of S3 and the safety net.
- **Class:** other promise.
- **Promise:** s3.md: what is deleted can be restored.
- **Showed:** a prefix's only key was deleted, and another was put. `trash restore` of the prefix failed, blaming "another owner or other permissions", though both were the same. If that key is deleted too, the restore succeeds without the first, and says nothing.
- **Cause:** S3 removes the emptied directory and makes a new one, each with `user.s3.folder`. `mayGiveWayTo` in `client/trash.go` takes any extended attribute for an ACL.
- **Fix:** the trash says whether the old directory had an ACL, and the command asks the new one.
- **Test:** `TestX3499...`.
