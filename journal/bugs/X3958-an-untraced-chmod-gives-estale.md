# X3958. An untraced `chmod` gives `ESTALE` beside constant uploads

- **Found by:** a review of what [X1443](X1443-chmod-gives-estale.md) left.
- **Shows:** as that, for a program whose calls the mount cannot read. Nothing has been changed.
- **Cause:** the mount cannot tell that the call was by name, and so may not follow the name again.
- **Open.** No fix was tried. Repeating the call is safe.
- **Test:** `TestX3958...` in `test/access`, which is expected to fail.
