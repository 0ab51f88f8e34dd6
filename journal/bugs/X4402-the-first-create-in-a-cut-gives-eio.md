# X4402. The first create at a cut-off site gives `EIO`

- **Found by:** a check of promise 3. 0.3.0 did not have it.
- **Showed:** a create that began 2 to 6 s after its site was cut off gave `EIO`, an unknown outcome, where `EROFS` is promised.
- **Cause:** the mount still expects a primary then, so it answers the `MKNOD` and leaves the outcome to the `OPEN`. Since the kernel has checked permissions on shared mounts, it asks for the new file's attributes in between.
  That question waited until the creation was refused, and then went to a stale server, which had no such file. Its error ended the call.
- **Fix:** if that question fails, and so has the creation, the mount gives the attributes that it expected, as it does when a current server lacks the file. The `OPEN` then gives the creation's own error.
  So the fix makes up no `EROFS`: a creation whose outcome is unknown still gives `EIO`.
- **Test:** `TestX4402...` in `test`. It failed before, as did five trials by hand.
