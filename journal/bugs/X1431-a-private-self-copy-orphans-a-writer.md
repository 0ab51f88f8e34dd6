# X1431. A private copy of another's file onto itself makes a writer's later saves vanish (open)

- **Found by** [X1361](X1361-new-metadata-orphaned-a-writer.md)'s fixer, as what that leaves. A tester showed it on a mount.
- **Shows:** with no fault. After `CopyObject` onto itself with `x-amz-acl: private`, by a user who may replace the file but does not own it, a program that had it open
  saves successfully, to a file with no name. That breaks PR2, as nobody asked for other contents.
- **Cause:** a private object is a file of the caller's own, so the gateway makes a new one (`s3/metadata.go`).
- **Left to try:** refusing the request, or for the superuser changing the owner in place. Neither has been built.
- **Test:** `TestX1431...` in `test/s3`, marked as a known bug.
