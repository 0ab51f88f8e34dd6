# X3575. The flag needs the right to read

- **Found by:** independent testing of the mounts.
- **Class:** other promise.
- **Promise:** a program can ask whether an answer was stale, and at how many sites its save is.
- **Showed:** a user saved a file of mode 622 in a directory of mode 733. `user.twinfs.sites` of the file and `user.twinfs.stale` of the directory gave `EACCES`. So there is no flag for an `ENOENT` in a directory of mode 711. With 0.3.0's defaults both are answered.
- **Cause:** the kernel now checks permissions, and demands the right to read for any `user.` attribute.
- **Fix:** in part. The mount also answers under `system.twinfs.`, which the kernel leaves to it, so the flag can be had again. The old names cannot be given back while the kernel checks: see [405](../405-no-one-rule-for-permissions.md).
- **Test:** `TestX3575...`. `test/finds/X3575-the-flag-needs-the-right-to-read.py` shows what is left.
