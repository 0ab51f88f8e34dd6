# X1107. A program that listed a directory during a cut cannot remove later files from it (open)

- **Found by** a tester of [X1100](X1100-mv-deleted-what-it-never-copied.md)'s fix, whose cost it is. Nothing is lost.
- **Shows:** another program makes a file after the heal. The first lists afresh, and removes it unopened: `EIO`, for a day after its last flagged answer.
  Its own `utime` did the same, until [X1283](X1283-a-touched-file-could-not-be-removed.md).
- **Cause:** `mv` too lists afresh before it removes. A mount is not told when a file was made, and a ctime also moves when a hidden file is renamed or changed.
- **Left to try:** sending a file's time of birth, and letting go what was born after the mount was current again. It has not been built, as it would bring back some of X1100:
  a hidden file that `sed -i` or `rsync` replaces after the heal is newborn too, and `mv` would remove it uncopied.
- **Test:** `TestX1107...` in `test`, marked as a known bug.
