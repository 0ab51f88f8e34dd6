# X3610. An untraced program's `..` leads to the old parent

- **Found by:** a review of what [Z9](Z9-dot-dot-overwrites-another-file.md) left.
- **Shows:** If another machine moves the directory of a program that the mount cannot trace, its `..` leads to the old parent, where it can overwrite another file.
- **Cause:** The kernel follows `..` by itself, and the mount cannot read that program's path.
- **Fix:** the mount judges by [where the call may have started](../401-where-a-call-may-have-started.md), and not by its path.
- **Test:** `TestX3610...`
- **Still open:** [X3700](X3700-a-hidden-programs-dot-dot.md).
