# X1102. A flagged copy by one process, and a removal by another, lose the newer files (open)

- **Found by** [X1100](X1100-mv-deleted-what-it-never-copied.md)'s fixer, as what that leaves.
- **Shows:** as X1100, with `cp -r a b && rm -r a`. Also with a mover that has asked for the flag and ignores it. And with one that the mount cannot see, if it repeats a refused removal,
  its user has asked for the flag, or it only described the name that was then replaced.
- **Cause:** to the mount, that `rm` is the same as one that is meant, which must succeed.
- **Left to try:** remembering by session or by user. Then `rm` would fail after a mere `ls` during a cut.
- **Test:** `TestX1102...` in `test`, marked as a known bug.
