# X3390. A late close changes the time that a stat showed for a rewrite

- **Found by:** the fix of X3190, whose cost it is.
- **Showed:** a program overwrote bytes, called `fstat`, and closed the file 6 s later. The file had the time of the `close`.
- **Cause:** the primary keeps a shown time for only 5 s, and an overwrite now waits for its writer.
- **Fix:** open. Saving sooner tears the file in a crash (X3190). Keeping the old time hides the change for good from a backup that ran meanwhile. A later time only makes a tool look again.
- **Tried:** keeping a shown time however old it is ([the patch](../patches/405-a-late-save-keeps-its-shown-time.patch)). The `close` then kept the time. But two successive runs of `find -newer` elsewhere both missed the change, which the second finds without the patch.
  Saving the time ahead of the bytes was only reasoned: a snapshot would then have the old bytes under the new time, and `rsync` would never mend its copy.
- **Test:** `TestX3390...`
