# X3610. An untraced program's `..` leads to the old parent

- **Found by:** a review of what [Z9](Z9-dot-dot-overwrites-another-file.md) left.
- **Shows:** If another machine moves the directory of a program that the mount cannot trace, its `..` leads to the old parent, where it can overwrite another file.
- **Cause:** The kernel follows `..` by itself, and the mount cannot read that program's path.
- **Open.** No fix has been tried. It would have to refuse every use of the old parent by any untraced program, until the kernel has forgotten the moved directory.
- **Test:** `TestX3610...`, which is expected to fail.
