# X1431. A private copy of another's file onto itself made a writer's later saves vanish

- **Found by** [X1361](X1361-new-metadata-orphaned-a-writer.md)'s fixer, as what that leaves. A tester showed it on a mount.
- **Showed:** with no fault. After `CopyObject` onto itself with `x-amz-acl: private`, by a user who may replace the file but does not own it, a program that had it open
  saves successfully, to a file with no name. That breaks PR2, as nobody asked for other contents.
- **Cause:** a private object is a file of the caller's own, so the gateway made a new one (`s3/metadata.go`).
- **Fix:** the request is refused with 403, as a `chmod` would be. For the superuser, the owner and the mode are changed in place.
- **Test:** `TestX1431...` in `test/s3`.
- **Cost:** a client that sends `private` by default must be told to send `bucket-owner-full-control` before it can change the metadata (for rclone, the time) of another user's file.
