# X1443. A `chmod` on a mount gives `ESTALE` for a file that has been overwritten

- **Found by** a tester of [X1304](X1304-chmod-lost-beside-a-put.md)'s fix, which brought it. X1304 was worse: the change was silently lost.
- **Shows:** up to 21 times in 30 beside two uploaders that never pause. Always through an `O_PATH`
  descriptor of an overwritten file that is not otherwise open. Removals and renames [no longer do it](X1455-estale-beside-a-removal.md). `chown` and `setxattr` do the same. Nothing has been changed.
- **Cause:** the kernel follows the path only twice. FUSE does not tell the mount of an `O_PATH` descriptor, so it takes the call for one by name.
- **Test:** `TestX1443...` in `test/access`.
- **Fix:** the `O_PATH` case is cured. A change counts as one by name only if its thread has just looked the file up, and a refusal ends that.
  For overwrites, the last try looks the name up by itself, for up to a minute, and changes the file that has it. An untraced call cannot be told from one by descriptor, and is still refused.
- **Still open:** [X3958](X3958-an-untraced-chmod-gives-estale.md).
