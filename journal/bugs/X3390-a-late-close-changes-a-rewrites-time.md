# X3390. A late close changes the time that a stat showed for a rewrite

- **Found by:** the fix of X3190, whose cost it is.
- **Showed:** a program overwrote bytes, called `fstat`, and closed the file 6 s later. The file had the time of the `close`.
- **Cause:** the primary keeps a shown time for only 5 s, and an overwrite now waits for its writer.
- **Fix:** open. Saving sooner tears the file in a crash (X3190). Keeping the old time hides the change for good from a backup that ran meanwhile. A later time only makes a tool look again.
- **Test:** `TestX3390...`
